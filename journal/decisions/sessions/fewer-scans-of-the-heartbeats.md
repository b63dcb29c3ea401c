# Fewer scans of the heartbeats

2027-01-08 · current

## Problem

Every slice of the expiry index was read whole at each claim, which is about once a second. That is one row a second for each session, even an idle one, which with T = 30 s writes only a tenth of a heartbeat a second.
At 500,000 sessions it is some 35 MB a second that the store sends and a server decodes, nearly always to find nothing.

## Options

We weighed these on paper, and built the last.

| option | why, or why not |
|---|---|
| A roster, or heartbeats that ride on writes | [Both were built](heartbeats.md), and gained nothing clear. |
| One appended row for a whole batch of heartbeats | A termination must conflict with the heartbeat of one session, and read it. So it needs a key for each session anyway. |
| An index in the order of deadlines | Only the due rows are read. But a heartbeat must then clear its old row, which doubles the writes, and a blind write does not know that row. |
| Slices of their own for long timeouts | With T = 30 s they could be read a twentieth as often. It changes the stored format, and a session can change its timeout at each connection. |
| A longer slack than 1.5 s | Fewer heartbeats, but the cleanup has no time to give. |
| **Skip a scan that can find nobody** | It changes no stored byte. |

## Choice

A scan shows how long each session has at least. A session that is opened or resumed afterwards has the shortest timeout and the slack, which is 5.5 s. So an expirer that keeps a slice scans it again only when one of the two comes within its look-ahead of 2.5 s.
Sessions that have used over half their life are queued up to 5.5 s ahead, so that the dead call for no scan. The claims go on as before, and whoever takes a slice over scans it at once.

Safety does not rest on a scan, since a termination decides afresh. Nor is a cleanup later: whoever falls due is still found before then.

In virtual time, with 3,000 idle sessions of T = 30 s, a slice is now scanned every 3.1 s. All that the server read for a session fell from 71 to 36 bytes a second. We did not time it at 500,000 sessions.

The trimming of the shared feed read all sixteen slices too, every second, whenever that feed had an old entry. One such read now serves for an eighth of the retention, which is 10 s, unless a session is behind. To rest that long instead trimmed too slowly on slow disks (`SharedFeedGrowthTest`).
Idle sessions' heartbeats [share fewer transactions](a-lease-of-numbers.md).

**The cost.** The watches of an ended session, and a close whose server died half-way, may be found up to 3 s later. A slice that has a session with a timeout of 4 s is scanned about as often as before.

**The test.** `ExpiryPaceTest`.
