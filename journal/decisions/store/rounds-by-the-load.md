# Rounds are paced by the load, and the resolver's table fits a cache

2027-01-08 · current

## Problem

After [one thread carried a round](one-thread-for-a-round.md), a node still paid about 0.7 ms for each, and made one every millisecond or sooner at any rate above a thousand writes a second.
In a profile of the main job at 44,324 writes a second, on a crowded host, the leader's resolver took 4% of all three nodes' CPU, checking sections 2.6% and pushes 1.9%. Encoding and sending commits took 4.1% of the servers'.

## What was built

1. **`Pace`** sets the gap between a log's syncs from the rate of transactions over the last 20 ms. The first transaction of each entry does not count, so a lone client never waits. There is no gap up to 1,000 of the others a second, and half of the longest at 2,000.
   The longest is 1 ms, or 3 ms while some server says `Patient`: it has many clients that had been quiet before they asked. The leader's entries and each node's sections follow that one rule.
2. **The resolver keeps its writes in generations** (`RecentWrites`), each a hash table of at most 2 MB. A write touches one cache line of the newest, where it moved up to three lines of a table of 40 MB.
   A read looks into each generation that is newer than its version: one or two as a rule, and at most 32. The largest table now takes 64 MB, and has room for four million writes. A transaction that read before all of those conflicts.
3. A transaction is encoded in one pass, a bundle is written into buffers that are used again, and a section is checked without a slice for each run.

## Counts

`CostOfARoundTest` counts these in virtual time. Each client sends about 1,000 transactions a second, and a sync takes 0.2 ms. The last four columns are for a round with patient clients, on all nodes together.

| nodes, clients | rounds a second, without and with patience | syncs | `Held` | `Append` | `Synced` |
|---|---|---|---|---|---|
| 3, 4 | 1,377, 473 | 5.8 | 1.9 | 2 | 5.8 |
| 3, 20 and 24 | 1,047, 367 | 5.8 | 1.9 | 2 | 5.8 |
| 6, 20 and 24 | 1,050, 367 | 8.9 | 4.7 | 5 | 14.3 |
| 12, 40 and 24 | 1,033, 367 | 14.9 | 10.4 | 11 | 31.3 |

So a round has the messages that it had, and there are a third as many. What servers send has not changed, and was read from the code: each send polls three voters, asks one replica of each set, and gives its sections to every replica.
Each server gets two pushes a round. In a profile on a crowded machine, with two servers at 2,500 writes a second, a node's main thread was switched in 4,400 times a second and each sync thread 2,100 times.

## Timings

One 32-core machine ran three nodes, four servers and `bench fleet` with a million nodes, for 7 or 8 s a rate. The sides of each pair took turns, three runs each. Runs in brackets met a crowded host.
The first pair is this entry's steps together, with the gap at 3 ms for every caller. We did not time them singly. The second pair has other work of the day on both sides.

| | 44,324 a second: the store's µs for a write | write p50, ms | write p99, ms | 4,400 a second: µs | write p50, ms |
|---|---|---|---|---|---|
| Before | 133, 138, 138 | 24.4, 14.9, 11.5 | 73, 32, 27 | 771, 768, 786 | 4.7, 4.5, 4.5 |
| After | 126, 121, 124 | 13.1, 17.2, 12.5 | 23, 35, 20 | 560, 661, 601 | 6.3, 7.0, 6.4 |
| Later, with the data off the heap | 114, 104, (93) | 12.7, 12.5, (41) | 21, 20, (90) | 579, 570, (606) | 6.0, 6.1, (12) |
| With `Patient`, and a beat that we did not keep | 103, (90), 94 | 17.5, (63), 15.2 | 27, (154), 22 | 501, (563), 409 | 9.1, (14), 8.4 |

**The aim was 40 µs at the higher rate and a quarter of 0.3's at the lower. Both are missed by far.** At 4,400 a second the three nodes still take 2.5 cores, which is over half of what they take at ten times that.
Just after the load, with four servers and nearly no requests, they took 0.4 to 1.0 cores, where the aim is 0.15. Some of both is the JIT compiler, in processes that were a minute or two old.

`bench store` made 440, 308 and 429 thousand transactions a second on the third row's code, and 463, (336) and 520 on the fourth's. The aim was 1,200. In the best runs the leader's main thread was busy for 9.4 of the 10 s, and the others' for 6.

### The resolver by itself

This part is replaced by [a ring of writes](a-ring-of-writes.md).

A microbenchmark judged transactions of five reads and seven writes of random hashes, on a crowded machine. Each cell has the thread's µs for a verdict, in two runs.

| writes since the read version | 35,000 | 175,000 | 1,400,000 |
|---|---|---|---|
| The table of 0.3 | 2.5, 2.6 | 2.5, 2.7 | 3.0, 3.1 |
| **Generations** | 0.8, 0.9 | 1.2, 1.6 | **6.0, 6.0** |
| Those, prefetching the older ones too ([patch](rounds-by-the-load-prefetch.patch)), not kept | 0.9, 1.0 | 1.3, 1.3 | 5.4, 6.4 |

So it is a trade. At 150,000 such transactions a second the columns are 33 ms, 170 ms and 1.3 s between a read and its commit. In the last case a verdict costs twice what it did, and would nearly fill the leader's thread.

## Not chosen

| option | verdict |
|---|---|
| A gap that grows with the last entry's transactions, as before, but faster | Not built. To hold 2 ms at 4,400 a second it needs 0.5 ms for each, and then five clients that wait for their answers get the whole gap.  |
| The main thread takes a turn only every 0.6 ms while callers are patient ([patch](rounds-by-the-load.patch)) | The last row above. It saves half a core of 32, and adds 2.5 ms or more to a write. The main job has less to spare of its p99 than of its cores. |
| Poll two voters, and the third only if one is late | Not built. It would save about one packet in five, and a slow voter would then delay reads. |
| One push in place of two | Not built, for the same reason. |
| Sync the sections in step with the entries | Not built. On paper it saves one sync's time of a commit, and nothing where a round trip is as long as the gap. |

## Wrong guesses

- That rounds were most of the fixed cost. A third as many saved a fifth at 4,400 writes a second. The rest follows the servers' packets.
- That a gap by the rate alone limits itself well enough. On paper, some dozens of clients that each wait for an answer reach the whole gap, and lose a third of their speed or more. Only a server can tell those from a crowd, so it now says.
- That allocation at a low rate came from rounds. In the one profile, 40% of it was a checkpoint's.
