# The store's wake-ups, pages and files

2027-01-04 · replaced in part by [the order log](order-log.md), which uses its log files again, and by [one thread for a round](one-thread-for-a-round.md)

## Problem

Under the main job, `fleet`, at 15,000 writes a second, three store nodes used 6.9 cores. Each switched threads 30,000
to 35,000 times a second. A third of their profile was waking up or waking another thread, at some 23 microseconds a
time on this virtual machine. One frame of lookups woke the thread that serves its client, four threads that hold data,
and the first again. Applying and reading data was another third.

The tail was poor as well. `bench store` on one machine had a commit p50 under 3 ms, and a p99 of 50 to 70.

## Options

### Wake-ups

The first three were weighed, and not built.

| option | verdict |
|---|---|
| One thread does everything. | There are no hops, but a node needs several cores at the target. |
| The clients' threads read the partitions, with locks or without. | The logic would have locks or races that the simulator cannot see. |
| Each peer's link moves to its Raft log's thread. | It saves two to four wake-ups a round, but every wrapper of a link, TLS included, would have to move too. |
| **An idle event loop's task runs on the caller's thread.** | We chose it. |

### Files

Deleting a file holds up every sync. The file system discards freed blocks at once, and 64 MB took the disk 10 to 18 ms.
After a checkpoint, all nodes trim many segments of their logs at the same moment. We had moved that to a thread of its
own, which spared the log's thread but not its syncs.

| a sync of 36 kB, ms, three runs | p50 | worst |
|---|---|---|
| appending | 0.24 to 0.37 | 2.3 to 4.6 |
| while segments are deleted | 0.25 to 0.36 | 10 to 18 |
| while they shrink 4 MB at a time | 0.21 to 0.32 | 2.0 to 2.6 |
| over an old file | 0.15 to 0.29 | 0.7 to 2.0 |

Reusing old segments, as in the last row, would be best, and would make syncs a third cheaper. But the log would have to
tell stale records from damage, and checkpoints would still be freed.

## Choice

**Tasks run eagerly.** `Loop.executeEagerly` keeps every guarantee of an event loop: it runs one task at a time, and
each caller's in order. If the loop is busy the task is queued, and then no wake-up is needed either. So it removes
exactly the wake-ups, and under load the data's threads still work side by side. The simulator takes either way at
random. Lookups, small rounds and transactions on their way to a log go this way. Nothing does that may wait for a disk,
and nor does a scan across groups of keys.

Cheaper rounds just come more often, so a busy log now gathers transactions for up to 1 ms. A lone client never waits. A
follower no longer answers an append that only tells of a commit.

**Pages are edited in place.** Every change had copied its page twice: into a new array, and into the history of old
versions. For an append of 50 bytes to a log that was up to 2 kB, and half of it lived for five seconds. Now the history
holds only how to undo a change, in one record for each page and round. A record for each *change* would be simpler, but
a read of a hot counter would undo thousands. Keys are kept, saved and sent without their group's name, and a checkpoint
is a copy of the pages. The last page of a large group is found without the tree, since most large groups are logs.

**A deleted file shrinks by steps** (`DirectFile`), which the store never sees. The pace is 1 MB every 5 ms, or twice
the rate of writing if that is more, so that it cannot fall behind.

**A new segment does not block the log.** It had taken four waits on the disk: to finish the old file, sync the new,
rename it and sync the directory. All three replicas did so at the same entry. Now the segment takes records under a
temporary name, and its first sync does the rest. On a disk that stalls for 60 ms or more at a time, those waits come
near to an election's timeout. That may be what stopped commits for 0.46 s in [the trials with slow
disks](../../measurements/store-on-separate-machines.md#a-slow-disk-again), but it is a guess.

**The conflict table's 16 MB are written at a checkpoint's pace,** and no longer in one piece.

We ran old and new in turn, three times, with the same servers. New has these changes and those of [the Raft
logs](pipelined-lanes.md). Three nodes with one log, two servers and the load had 18 cores; the other 14 cores and the
disk were busy with other work. The fall in the commit's p99 at 150,000 is what the changes to files were for.

| figure | old | new |
|---|---|---|
| `fleet`, 10,000 writes a second: the store's cores | 4.6, 4.1, 4.2 | 2.8, 2.7, 2.3 |
| 30,000: the store's cores | 5.5, 5.4, 5.5 | 3.9, 4.0, 4.4 |
| 30,000: write p50, ms | 18, 20, 13 | 10, 9, 12 |
| 30,000: write p99, ms | 57, 594, 43 | 37, 20, 68 |
| `bench store`, 150,000 a second: cores | 5.7, 5.8, 6.1 | 4.5, 4.4, 4.7 |
| commit p50, ms | 2.4, 2.8, 2.5 | 3.3, 2.6, 2.8 |
| commit p99, ms | 52, 68, 70 | 28, 4.3, 4.7 |
| `bench store` saturated, thousands a second: no clear change | 347, 338, 340 | 337, 282, 397 |

## Wrong guesses

- **We aimed to save half of the CPU, and saved a quarter to two fifths.** "Old" already has servers that [pace what
  they send](../requests/packets.md), which had removed many of the same wake-ups. What is left is spread thin: applying is a
  quarter, waking a fifth, and syncs and sends a tenth each at low rates. A node still makes 9 kB of garbage for each
  write, of which the largest part, buffers for answers, is a fifth.
- For the tail we suspected the collector, and the copy of the conflict table that begins a checkpoint. That copy seems
  to take 5 to 9 ms, once in many seconds, and is still there.
- Our first pace for freeing files, 2 MB every 3 ms, still filled a disk that three nodes shared (p99 6, 16 and 14 ms).
- At first a page gave its room back when half empty. Rows are often cleared and set again in one transaction, so that
  took two new arrays each time.
