# Reading the log once, and more threads for a replay

2027-01-10 · replaced by [replaying on every core](replaying-on-every-core.md)

## Problem

At 105,000 writes a second a restarted store node [served after 17 s](../../measurements/ten-minutes-at-the-target-rate.md), and a whole store after 12 to 13. The goal is 5 for both. **It is still missed by far, and none of the changes below is in the product.** They are kept as [a patch](reading-the-log-once.patch).

[Earlier profiles](writing-less-and-returning-sooner.md) counted only CPU. We also counted the bytes read, and the time that threads waited for a core. Three nodes that started on six crowded cores had over two seconds in which almost no thread ran or waited: **they waited for the disk.**
Each read its checkpoints and all of its log, and then the log again for the replay. The files bypass the cache, and twelve readers got 1.25 GB a second from that disk.

## A timeline at full size

[A script](watching-a-restart.py) watched one run on 32 EPYC cores, whose disk read 2.2 GB a second. The nodes had two shards, as `local` gives them there. The build had the first and third changes below, with the scan on the loop of chores, and no lanes.
**The host kept 1.2 cores from the run, and its p99 before any fault was 100 to 1,200 ms.** There was no run of the old code beside it. No session expired and no answer was wrong until the load's end, where our time limit cut off the final audit.

    bin/measure signalbox --from 105000 --fleet '--peak 150000 --ramp-seconds 12 --seconds 6' 'faults kill-leader kill-store'

*All nodes are killed.* This node had 1.4 GB of checkpoints and 2.7 GB of sections. CPU is in seconds.

| Seconds from its start | Stage | MB read | Shards' CPU | C2's | All CPU | What bounds it |
|---|---|---|---|---|---|---|
| 0 to 2 | Two JVMs start | 78 | 0.2 | 1.5 | 3.6 | One thread, loading classes |
| 2 to 4 | Checkpoints are loaded, and a leader is elected | 1,400 | 2.1 | 3.2 | 8.3 | The disk, and cold code |
| 4 to 10 | The replay | 2,812 | 9.2 | 4.2 | 22.6 | **Two full shards, beside 6 to 17 idle cores** |
| 10 to 12 | It serves, and the servers' backlog arrives | 168 | 1.9 | 1.4 | 4.6 | The machine is full |

Two nodes served 10.2 and 11.1 s after their first lines in the log, where the old code had taken 12.2 and 13.2. **The backlog was gone only after about 47 s,** against 35 to 40: this machine carried about 130,000 writes a second, and every second of outage costs three or four to work off.
The third node had just caught up from the fault before, had 4 GB of log in no order, and took 33 s.

*One node is killed for 8 s.* It had 1.1 GB of checkpoints and 2.0 GB of sections. The machine had 3 to 7 idle cores.

| Seconds from its start | Stage | MB read | Shards' CPU | They waited for a core |
|---|---|---|---|---|
| 0 to 3 | Two JVMs start | 0 | 0 | 0 |
| 3 to 7 | Checkpoints are loaded | 1,444 | 2.0 | 3.6 |
| 7 to 18 | Its own log is replayed | 1,966 | 9.0 | 6.5 |
| 18 to 23 | It fetches what it missed | 19 | 6.6 | 2.1 |
| 23 to 31 | It applies what has come since its start | 2,480 | 12.9 | 1.7 |

**That is 28 s from its first line, and worse than the 17 before.** We cannot tell how much of that is the host. One cause was ours: the log was read at only 180 MB a second, on a loop that also fills new segments with zeros and syncs each megabyte.
In the patch the scan has a loop of its own. That has not been run at full size. Each second lost adds some 50 MB to apply, so any delay grows.

## What was built

**1. The replay drives the scan** (`LogScan`). A node with peers reads only its last segment before it goes on. It goes through the others when the replay lacks a section, and keeps three pieces of 16 MB, from which the replay takes its records. No format changes.
Until the scan ends, a section that is not in the index is *unknown*, and not absent:

| Who asks | What happens |
|---|---|
| The order log, for its last entries | If the last segment has them all, it goes on. Otherwise it waits for the whole scan, as it always did, and the log is read twice. We did not count how often that happens. |
| A peer | It gets what is known. A denial waits for the end. |
| The fetcher | It asks no peer, and gives nothing up. |
| Trimming, and calling the node caught up | They wait. So damage is still found before the node serves. |

**2. Lanes.** A node with fewer than four shards and room for 4 GB of data divides each shard's partitions between two `Pages`. A load, or a batch of over 1 MB and three entries, runs a thread for each. All other batches go through one window on one thread, as before. The default of four shards has no lanes.

**3. A node of `local` keeps to its share of the cores only once it serves.** Three replays need more than the store's six. We have no figure for this by itself, since it needs 24 cores.

One node started from 1.3 GB of checkpoints and 0.9 GB of log, with two shards. It shared six cores with tests, at a load of 53 to 71, so **only the bytes are sure.** The sides took turns, and each start wrote a few checkpoints.

| | Before | The scan alone | With lanes |
|---|---|---|---|
| MB read | 2,787, 2,744, 2,708, 2,684, 2,660 | 2,073, 2,092 | 2,070, -, 2,070, 2,072, 2,072 |
| Seconds from its start to the replay's end | 12.6, 12.3, 13.6, 11.3, 12.3 | 12.0, 13.2 | 11.0, -, 12.8, 11.1, 11.3 |
| Shards' CPU, s | 5.2, 5.5, 5.5, 4.1, 3.8 | 5.3, 6.5 | 7.6, -, 8.6, 6.8, 6.3 |

So the scan saves a quarter of the reading, and no time for one node on a disk of its own. Lanes cost about 2.5 s of CPU, perhaps in code that is still being profiled, and gained 0.2 to 1.6 s. Dumps of 526,244 znodes after a start of the old code and of the new were the same.
What two `Pages` cost the main job was not measured. They leave more slabs partly used.

## Why it was not kept

The gains are a second or two, in runs that were unpaired or crowded. The only return of one node at full size was slower than before, and we could not show that our change was not the cause. That is too little for a change to recovery just before a release.
It needs three paired runs of the command above on a quiet host, the main job with and without lanes, and the whole of the store's tests.

## What we left

| Option | Why not |
|---|---|
| [An index at each segment's end](an-index-at-each-segments-end.patch) | It would also pass over the segments that only peers need, and never read twice. It changes a format. |
| The page cache, for the second reading | Freeing it has stalled the logs before. Not tried. |
| Four shards in `local` | It costs the main job wake-ups and 5% of applying. |
| Keep spare segments through a restart | A returning node writes as many zeros as sections. Not tried. |
| Load classes on several threads | It might save half a second of the first two. |
| Less for C2 | Its time is spread over 900 methods, of which the largest has 6%. |

Five seconds need far less to replay: at this rate a node has 2 to 4 GB of log, and a shard applies 130 to 300 MB of it in a second. That takes pages that outlive the process, or partial checkpoints.

## Wrong guesses

That the checkpoints' loop was free for the scan. Two cases of `TrimmingTest` showed that a stuck checkpoint then keeps a node from coming back. The figures for one node were taken with that loop.

That the disk was no limit on this machine. And that an entry which carries its sections is rare in a busy log: our first scan ran to its end at the first one, and saved nothing.

## Tests

The patch has `UnscannedLogTest`, and `SideBySideTest`, which was never run. Nor were the tests of the third change. With the scan on the checkpoints' loop, 1,448 of the store's tests passed and those two failed, before we stopped the run near its end.
That took in several hundred cases of faults, whose tiny segments are scanned in pieces, and which run lanes one after the other. With the scan's own loop, only `TrimmingTest` and `UnscannedLogTest` were run, and passed.
