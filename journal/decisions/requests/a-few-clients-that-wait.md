# A few clients that wait

2027-01-10 · current

## Problem

Most locks and elections are a handful of clients that each wait for an answer. [A survey](../../measurements/time-wide.md) had found them slower with us than with ZooKeeper:
about 0.6 to 0.7 times its rate for sets, and 0.55 for a Curator lock with 24 contenders. Everything in the request's path had been tuned for a crowd.

## The trace

[The patch](a-few-clients-that-wait.patch) notes every wake-up, send and sync of every process by one clock, and switches each option below in a running cluster.
These are single rounds of about median length, on 32 AMD EPYC cores of a virtual machine, with three store nodes and three servers.

| One setData, µs after it came | Before | After |
|---|---|---|
| Its read leaves, from another thread | 138 | It left with the last reply |
| Its commit leaves | 232 | 170 |
| The leader has sent the entry | 302 | 235 |
| Two nodes have synced | 747 | 668 |
| The outcome has left the store | 888 | 797 |
| The reply has left | 1,178 | 928 |
| The next request has come | 1,244 | 1,101 |
| Trips to the store that it waits for | 2 | 1 |
| Wake-ups in the three servers | 34 | 8 |

Twenty-three of those 34 were loops that had nothing to do with the write. Each round's watermark woke every loop of every server, and did so ahead of the outcome.

**A read** now takes four wake-ups in a row: the serving loop, a store node, the server's link to the store, and the client. It took 194 µs in the server, and the client 120 to ask again.

**A lock's hand-over** is a delete, its event, and a listing. It took 2,360 µs, of which the delete's commit was 1,300, the listing 330 and Curator's two turns 540.
The commit is that slow because the last holder queues again meanwhile. Its create and the subscription of its watch are commits too, so the delete met a sync under way, and each node was syncing two files.

**The floor** on that machine: a sync takes 290 to 430 µs, or about 500 beside a second file's. A send that wakes a sleeping core costs its sender 10 to 45, and the stock client needs 120 to 160 between a reply and its next request.
A write is one sync, three hops inside the cluster, two wake-ups round the sync and the client, so about 700 µs. A hand-over adds a read and another turn of the client, so about 1,300.

## What was built

1. **Visits** (`Loop.handOver`, `LoopLock`). A loop's thread holds its lock except while it waits for input. A thread that has the next step for a sleeping loop takes the lock, runs that step and all that follows, and writes to the sockets itself.
   No loop that it serves may have a crowd, and both must have worked for under two thirds of the time. A visit ends after 300 µs, and leaves whatever needs Netty to the loop's own thread.
2. **No gathering for a few.** The beat, the store client's gap and the leader's two gaps began at the second request. Without a crowd of quiet clients they now begin at 16 sockets in a turn, 32 requests, 50,000 transactions a second and three uncommitted entries.
3. **Reading ahead** (`WritePrefetcher`, `EarlyTrip`). If a session has lately written its last node again at once, that node is read while its reply is on the way. The write commits at the version of that read.
4. **More is carried in the order log.** Past half a megabyte or a megabyte a second, each node synced two files for a commit. With no crowd and few data that bound is now up to 8 MB.
5. **A read passes a change that is being synced.** With at most four transactions unapplied, a replica answers at its applied round and does not wait for the change. The read is repeated if its poll finds the change synced.
6. **Large values are copied less.** An answer of the store may come in one read of 256 kB, and a turn's first reply goes past Netty whatever its size.

## What each gains

ZooKeeper 3.9.6 and one cluster ran side by side, and the variants took turns in slices of 0.2 s. A figure is rounds a second, as the median of five slices, which differ by about a tenth.
The host took a tenth of a core. The driver is the patch's version of [time-wide.java](../../../testing/bench/README.md#the-survey), with the stock client and Curator, and checks every answer.

| | set by 1 | by 12 | by 48 | ephemeral by 12 | lock, alone | with 24 |
|---|---|---|---|---|---|---|
| ZooKeeper | 625 | 5,900 | 16,630 | 2,875 | 255 | 345 |
| All switched off | 530 | 5,140 | 17,435 | 2,455 | 210 | 265 |
| **1, 2 and 3** | 685 | 6,305 | 21,030 | 2,930 | 285 | 325 |
| Those without visits | 605 | 5,790 | 20,185 | 2,605 | 210 | 275 |
| without reading ahead | 615 | 5,850 | 19,315 | 2,745 | 240 | 300 |
| with the leader's old gaps | 695 | 6,055 | 19,920 | 2,960 | 250 | 285 |
| with the server's old gaps | 725 | 6,200 | 19,595 | 2,740 | 275 | 280 |
| **with 4 as well** | 740 | 7,230 | 24,380 | 3,440 | 250 | 325 |

| | get by 1 | by 12 | by 48 |
|---|---|---|---|
| ZooKeeper | 1,565 | 14,875 | 41,920 |
| All switched off | 1,760 | 20,280 | 52,955 |
| **1 and 2** | 1,895 | 19,650 | 62,115 |
| Those without visits | 1,610 | 20,355 | 54,320 |
| with the store client's old gap | 1,960 | 19,325 | 56,075 |
| with the old beat | 1,970 | 20,445 | 55,435 |

| Values of 150 kB, by 4 | set | get |
|---|---|---|
| ZooKeeper | 685 | 3,530 |
| All switched off | 855 | 3,065 |
| 1, 2 and 3 | 960 | 3,140 |
| with the longer read | 975 | 3,245 |
| with the reply past Netty | 995 | 3,495 |
| **with both** | 1,005 | 3,850 |

With everything switched off we were nearer to ZooKeeper than in the survey. This is another machine and another way to take turns, so compare only within these tables.

Change 5 was not timed by itself, since that run was cut short. In virtual time such a read takes under 50 µs where a sync takes 200.

## All together

This is one more run on another host, with the medians of seven slices. The lock with 24 contenders was cut off, so its figure is the earlier run's, without 5 and 6.

| | ZooKeeper | Signalbox | Ratio | Goal |
|---|---|---|---|---|
| setData by 1 | 714 | 864 | 1.21 | 1 |
| by 12 | 7,036 | 7,273 | 1.03 | 1 |
| by 48 | 18,659 | 25,686 | **1.38** | 1.5 |
| An ephemeral created and deleted, by 12 | 3,391 | 3,382 | 1.00 | 1 |
| A lock, alone | 327 | 341 | 1.04 | 1 |
| with 24 contenders | 345 | 325 | **0.94** | 1.2 |
| getData by 1 | 2,305 | 2,636 | 1.14 | 0.85 |
| by 12 | 18,455 | 19,868 | **1.08** | 1.1 |
| by 48 | 47,786 | 71,805 | 1.50 | 1.5 |
| A set of 150 kB, by 4 | 1,059 | 941 | **0.89** | 1.2 |
| A get of 150 kB, by 4 | 4,168 | 4,332 | 1.04 | 1 |

The bold rows miss their goals. Large sets had been at 1.47 in the earlier run, in which ZooKeeper made only 685 and we 1,005. Slices as short as these also let change 4 carry some large sections, which a steady load would not.
A contended lock makes three commits for each hand-over, where ZooKeeper makes two, and its listing crosses to the store.

**The main job** ran at 100,000 writes a second, before and after, in turn. Only the last pair had no steal, and its disk was twice as slow for the new code. In two more runs, one of each, the host took ten cores, and they did not finish.

| | Write p50 / p99, ms | Servers' + store's µs | Stolen cores | The host's sync, ms |
|---|---|---|---|---|
| Before | 94.7 / 860 | 122 + 45 | 3.9 | 2.2 |
| After | 31.2 / 185 | 119 + 47 | 1.25 | 1.4 |
| Before | 15.6 / 52.7 | 116 + 44 | 0.05 | 0.78 |
| After | 22.3 / 68.6 | 120 + 42 | 0.06 | 1.5 |

So its CPU is the same, and **these runs cannot show that its latency is.** Its link to the store could then still visit an owner loop. Since that run a server with a crowd pays no visits at all, so only 5 and 6 and the longer hold of the lock can touch the main job.

## Not kept

| Option | What it gave |
|---|---|
| A visit from the thread that syncs to the store's main thread | Nothing: 685 and 6,305 sets with it, 715 and 6,565 without. |
| Pushing first to the server that has an outcome | 755, 7,855 and 23,790 sets against 740, 7,230 and 24,380, which is within the noise. |
| Visits up to 40% or 90% of a loop's time | 59,770 and 59,150 gets by 48, against 62,115. |
| One uncommitted entry in place of three | Sets are the same, and the lock makes 290 to 295 against 325. |
| A first watch whose read overlaps its subscription's commit | At most 13%: 590 first watches a second against 520, where ZooKeeper makes 1,580. That prototype does not even notice a change between the two. To do so the subscription must conflict with writers, which today it never does. The floor is the sync, which ZooKeeper does not have. |
| No forwarding to an owner until it pays | The patch has the switch, but its run was cut off, so it is unmeasured. Only the creates of a lock are forwarded, and no hand-over waits for those. |
| Committing a later write at the version of an earlier write's read | Not built. It would conflict with the session's own receipt and its own changes, since the store compares whole rounds. A read behind the reply is as quick, and needs no new rule. |

## What it costs

A wrong guess costs a read, and three in a row end the guessing. Rows are used for 2 ms, in which another's write may make the commit conflict.
A store with no crowd makes up to one round for each sync: 3,700 a second in `CostOfARoundTest`, where it made at most 1,500. A small tree under a few dozen writers may write checkpoints at up to 16 MB a second.
A few clients that share their loops with a crowd still wait as the crowd does.

`PrefetchTest` holds the trips of a set and of a lock in virtual time, and `CostOfARoundTest` the wait of a dozen writers.

## Wrong guesses

- That the gaps were most of it. The second file's sync was as much as all of them, and nobody had listed it.
- That every hand-over between threads was worth removing. The one after a sync was not.
- That one run of each variant after another would do. The same variant gave 582 and 1,094 sets a second within a minute, while the host took half a core. Only short turns showed anything.
