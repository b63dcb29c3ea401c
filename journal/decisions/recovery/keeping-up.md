# Keeping up with the stream

2027-01-08 · current

## Problem

After 3 million znodes had been created, an archive and a standby were [45 s behind](../../measurements/twice-the-rate.md#the-stream), and used little CPU. [A script](keeping-up.py) showed the same on six cores, with 1.5 million.

Their sockets told why. The archiver received 6.0 GB for about half a GB of changes. The standby received 45 MB a second and applied about a twentieth of it, so the tool that delays its link was not the limit.
The order of commits is known only as far as the stripe that is furthest behind. A bulk load's transactions each fill a page, so the first stripe to get two of them ended a fetch, and the pages of nearly all 64 were thrown away and read again.

## Options

| For the reader | Verdict |
|---|---|
| Larger pages, or more stripes. | Not built. Both waste more. |
| Stripes in turn. | Not built. Stateless servers share no turn. |
| **Keep each stripe's pages, up to 64 MB in all, and read on while the caller works.** | Chosen. Room goes to the stripes that are furthest behind. |

| Change | What it gains by itself |
|---|---|
| That reader. | For 40 MB of backlog in `StreamBacklogTest` it reads under 50 MB, in place of 168. |
| A standby reads the next 8,192 changes' nodes while it works on these. | Not timed by itself. A node stays in memory until its changes have committed, and the test fails if it goes sooner. |
| The primary drops the changes before a base once that is copied. | The backlog holds the writes of the copying or of the loading, and not both. |
| An archiver does not wait for its cursor to move. | Two round trips a step, in place of five, by count. |
| A client's name and address are worked out once. | They were 0.8% of a server's profile, of 1.5% for all recording. A digest user also paid a SHA-1 for each write. |
| Frames are unpacked side by side. | `history` over 3.1 million changes took 2.9, 2.7 and 2.7 s, in turn with 4.0, 4.3 and 4.3. |

## Results

Each is one run. These are on six cores of a machine whose load was over 100, with one store node and one server in each cluster.

| | Before | After |
|---|---|---|
| An archive's worst lag through a bulk load | 31 s (1.5 million) | 0.3 s in samples 8 s apart (3 million) |
| A standby's, 80 ms away | 40 s and rising (1.5 million) | 3 s (700,000) |
| That standby, paused for 48 s | | 237 MB in 7.6 s |
| Its first copy of 700,000, under 6,000 writes a second | | 31 s |

On 32 cores the host spoilt every run: with no stream at all, the cluster answered 50,000 of 100,000 writes a second. So we have **no figure for the stream's cost in CPU**.
The archive was 0.32 s behind in the median and 0.49 s at most, at 92,000 writes a second, with 0.42 cores. It worked off 628 MB, which were about 20 s of those writes, in 4.5 s.
A standby's run passed our time limit and printed nothing. Another, begun on 3 million znodes while the primary was overloaded, **had no whole tree after 65 s**. We do not know at which stage it was. [A smaller run](../../bugs/recovery/bug-a-standby-copied-a-busy-primary-for-ever.md) later showed one cause.

## What stays

- A standby at 100,000 writes a second, and a promotion with 60,000 owners, are unmeasured.
- The delay holds only requests, and our kernel has no netem. So TCP's windows have played no part.
- Creating 3 million znodes took 16 s with an archiver, and 9 and 13 s without, in those spoilt runs.

## Wrong guesses

We had thought that a reader with an idle CPU was waiting for something. It was reading all the while. Earlier measurements used a small tree and small transactions, which fill the stripes evenly.
