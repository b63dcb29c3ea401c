# Failures at full size

2027-01-08 · current

## Problem

[The faults at the peak](failures-at-the-peak.md) had been run once at full size, on a disturbed host, and [their causes](../decisions/store/the-return-of-a-store-node.md) were traced on small clusters. We ran them again, mended the worst, and ran them once more.

    bin/measure signalbox --from 68000 --fleet '--peak 97000 --ramp-seconds 15 --seconds 8' \
      'faults kill-leader kill-follower kill-store kill-server restart-all'

That is three store nodes, five servers and the generator on 32 AMD EPYC cores, with 60,000 sessions, 3 million znodes and 67,900 writes a second. The "peak" is the rate that holds a p99 of 25 ms, and not the one that saturates.
**Each figure is one run, and the two sides did not take turns.** No answer was wrong.

## What each fault cost

*Before* is `56850360`, whose last two faults had a fresh cluster. *After* has the four changes below.

| Fault | Figure | Before | After | Goal |
|---|---|---|---|---|
| None | The usual p99, ms | 25, and 17 | 40 | |
| Leader killed | Back after, s | 0.9 | 0.9 | 2 |
| | The first seconds' p99, ms | 328, 42, 40, 23 | 342, 40, 34, 26 | |
| It is started 8 s later | The worst second's p99, ms | 80 | 58 | |
| | It serves after, s | 19.3 | **16.6** | 5 |
| Follower killed; and started | The worst second's p99, ms | 26; 52 | 45; 38 | |
| | It serves after, s | 24.2 | **16.2** | 5 |
| All store nodes killed | Back after their start, s | 33.9 | **25.9** | 24.7 |
| | Sessions lost | 13 | 0 | 0 |
| | Connections lost | 77,751 | **60,576** | 0 |
| Server killed | Back after, s | **4.9** | 1.9 | 3 |
| | Sessions lost | 0 | 0 | 0 |
| It is started 8 s later | The worst second's p99, ms | 32 | 29 | |
| Every process in turn, and a rebalance | The write p99 of all 179 s, ms | not kept | 67 | 100 |
| | A store node serves after its stop, s | 14.1 to 15.2 | **13.5 to 15.5** | 5 |

*Back* means under twice the usual p99. The last run's usual seconds came soon after its start, and were poor: between its later faults the p99 was 17 ms. By that measure the leader's loss took 2 to 3 s, and its return had about seven seconds of 35 to 58 ms.

So **the 30 s after a killed leader did not come back**, and a returning node costs the others little.

## The whole store

| Seconds from the start until | Before | After | With four shards, as the first fault of a fresh cluster |
|---|---|---|---|
| The nodes know who they are | 3.0 to 3.3 | 2.4 to 2.7 | 2.7 to 2.8 |
| They have loaded their checkpoints, and scanned their logs | 8 | 7.5 | 6.8 |
| The first has replayed its log | not kept | 12.8 | 9.8 |
| The other two | not kept | 18.6, 21.9 | 9.9 |
| Writes are acknowledged | about 18, by the disk's writes | 16 | 10 |
| All is calm | 33.9 | 25.9 | 18.0 |
| *Connections lost* | 77,751 | 60,576 | 3,729 |

A node logs its state once a second, so those times are up to a second late. Four shards are the default, but `local` gives these nodes two. The last column's logs may also have been shorter.

**There is a cliff at two thirds of the timeout,** which is 12 s here. Past it every client reconnects, and the first four seconds of service go mostly on that.
At 24 s the generator's clients give their sessions up. By the times, that is what the 13 did: no server could have expired one so soon. They are stricter than the Java client, which starts counting again at each TCP connection.

## Choice

We timed the changes by CPU, on six crowded cores, where the clock says little.

| Cause | How we knew | Change | Gain by itself |
|---|---|---|---|
| Nodes that all replay keep pace with each other, so clients took them for current. Every waiting read went to their shards, which looked it up again after each 2 MB of the replay. Tails were followed too. | By reading. We then replayed one disk twice: with 12,000 sessions waiting, and alone. | A node that says that it is not ready, and has no version that is still alive, is asked nothing (`Nodes`). | The waiting sessions cost the shards 0.04 s in place of 0.69, the main thread 0.44 in place of 0.76, and the compiler nothing in place of 3.8. One pair on each side. |
| After each start, checkpoints began again at the first partition. | The node that had just been restarted twice began to copy its partitions from peers that were still replaying. We did not keep its reason, but its pattern was that of too much log. | The oldest is written first (`Checkpoints`). | In virtual time, a node that keeps restarting gets to all 13 partitions in place of 3. At full size it copied nothing. |
| A replay fetched the pages for writes that a later checkpoint already had. | A profile: prefetching was a quarter of applying. | A shard does not pick those runs (`Shard`). | 5.6 and 5.4 s of the shards' CPU for a start, in place of 5.8 and 6.0. About a third of that log could be passed over. |
| Every command read the options of all 27. `local start` pays that twice. | A profile of the main thread. | Only the named one is read. | `local status` took 1.03 to 1.07 s of CPU in place of 1.29 to 1.33, in three runs each. |

## What is still missed, and why

- **A store node's restart takes three times its goal.** About 3 s go on starting two JVMs, 3 on loading and scanning, and 7 to 10 on the log. A node keeps one to two times its data as log, and must also apply what was written since it died. Two shards are busy throughout.
- **A server's loss takes 5 s if the others have never seen many reconnects.** Nothing that we changed bears on it: in the last run the servers had just taken 60,000. That fits [the compiler](failures-at-the-peak.md#what-we-left), which with the collector had 54% of a small server's CPU after an outage. The servers of `local up` get no warm-up.
- **A restart of every process in turn failed 50,375 of 34 million requests,** in three to five seconds of each server's stop but the first. The servers logged that they refused connections. Each may open 20,000 files, and a stopped server's clients spread evenly, so those that have not yet been restarted fill up, although the last one stands empty. A refused client fails its waiting calls, and tries the next.
  With room, a drain has a p99 of 270 ms for its 5 s, which is the Java client's own pause.

## What we left

| Option | Why not |
|---|---|
| Checkpoints after 1 to 1.25 times the data | The store serves with its *quickest* node, whose log would by arithmetic be only a sixth shorter. All nodes would then checkpoint nearly all the time, and we could not measure that at the peak. |
| Four shards in a local cluster, or more threads only for a replay | The first costs the main job wake-ups. The second has to move a shard between loops. It is what we would try next. |
| Ordinary work yields to handshakes | It would widen the margin past the cliff. A small cluster's 12,000 sessions were all back about 5 s after a freeze of 17 s. |
| No undo log in a replay; a heap that is not touched at the start | 7% of applying; 0.4 s. |

## Wrong guesses

That a returning node was the worst of it. And that passing over what checkpoints have would save a third of the replay: it saves a tenth, since applying costs more than fetching.
