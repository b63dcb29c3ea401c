# The return of a store node

2027-01-08 · current

## Problem

[Two misses at the peak](../../measurements/failures-at-the-peak.md) were not traced: 30 s of slow requests around a killed leader, and some 8 s without service after all store nodes had been killed and had a leader again.

We put counters into the store and its client, and ran `bin/measure signalbox faults` with three store nodes of two shards, two servers, 6,000 sessions, 500,000 znodes and 14,000 writes a second. That is 6.4 MB of log a second.
**All of it shared six cores of a crowded machine, and each fault ran once on a side.** So the counts mean more than the times. [A later entry](../../measurements/failures-at-full-size.md) has the runs at full size.

## A leader is killed

The p99 was 19 ms before. It was 182, 70 and 46 ms in the first three seconds, and then under 26 ms but for one stall. **So the lasting 110 to 200 ms did not come back,** though the rise after the restart did, to 370 ms.

| Suspect | What one server counted | Verdict |
|---|---|---|
| Second passes of fresh reads | 1.6% before, 7% for two seconds, then 1.6% | No |
| Repeated polls | 440 to 490 a second before, and no more after. A fresh version took 1.2 ms in place of 0.9. | No |
| Reads or tails at the node that is behind | None until it had caught up | No |
| Peers serve its fetches | A tenth of a core for two seconds | Small |
| The new process | The p99 passed 150 ms before it had fetched anything. It took 4.6 s of CPU to start, and then 1.5 to 2 cores, of which the compilers had up to two thirds. | Yes, where cores are shared |
| The new leader's cold code | It compiled for 2 s of CPU in its first five seconds. | Likely, for the first seconds |
| Uneven reads | **The node after the dead one got two thirds,** and it was the new leader. | Mended |

## All nodes are killed

| Stage | Seconds | What bounds it |
|---|---|---|
| The process starts | 5 to 6 | Loading classes, and touching the heap |
| Checkpoints are loaded, and the logs scanned | 4 to 5 | Either. In one profile three quarters of the scan of sections was the search of segments' unused ends. |
| The replay, of 230 to 400 MB | 5.5 to 7 | **The shards, in cold code.** Their queue of four batches was nearly always full. |

So the replay is not bound by the thread that reads, nor by its turns. In a profile of one start the compilers took 9 s of CPU, applying 3.6, loading 1.4, scanning 1.0, and reading for the replay 0.6.
With cores to spare, a node scanned for 1.8 s and replayed for 2.0, at up to 230 MB a second. On 32 cores, `local` gives the nodes of such a cluster two shards each, where the default is four.

Each node also called itself caught up in its first tick, since it was no further behind than its peers. The leader waits for most of those that say so. It therefore held back all writes until the *second* node had replayed, and the leadership moved twice, from nodes that had fallen "behind".

## A node fetches what it missed

After a freeze of 8 s, a warm node fetched 4 MB every 50 ms while its shards idled. **This part is bound by its turns.** Of those 50 ms the peer read for 11.5, and parsed for 11.7 what the asker parses again.
By arithmetic, at 150,000 writes a second a node would fetch for nearly as long as it was away. Requests that take seconds after a thaw did not come back here: the worst p99 was 110 ms.

## Choice

| Change | Gain |
|---|---|
| Only the replicas that are fit take turns at reads (`Nodes`). | The two survivors got 52% and 48% in a freeze, against 65% and 35% after the kill. We could not show a gain in latency. |
| A node has caught up only once it has replayed its own log (`Applier`). | Writes began with the first node's end, about 0.7 s before the second's. Without it they began 0.8 s after the first's. The leadership stayed where it was. |
| A peer sends sections as they lie on its disk (`SectionLog`). | It no longer does those 11.7 ms of 50. We did not time a fetch afterwards. |

**Both goals are still missed.** The whole store took 16 s to serve before the changes and 17 s after, since the crowded machine varies by more than they gain.

## What we left

| Option | Why not yet |
|---|---|
| Checkpoints after 1 to 1.25 times the data, in place of 1 to 2 | By arithmetic it halves the longest replay, and writes a third more checkpoints. It needs a run at the peak. |
| Four shards in a local cluster | Beside a full build, replays took about 6.3 and 4.7 s with four, and over 7.2 and 6.7 with two. It may cost wake-ups at the peak. |
| Do not search the spare segment if the one before it has no end | It took 0.55 s of CPU. But damage to both would then pass for a torn end. |
| Fetch from both peers at once | It would at best halve the fetch, and loads both voters. The fetcher's denials decide when data is given up, so it needs its own fault tests. |
| Fetch from the follower, not the leader | A follower that is heard but does not answer would hold up every fetch. |

## Wrong guesses

That two voters seldom agree, and so make fresh reads dear. And that the replay waits for its reader, as an earlier profile with an idle reader suggested: the reader waits for the shards.
