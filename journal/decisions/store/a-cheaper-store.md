# A cheaper store

2027-01-08 · current

## Problem

With [pages outside the heap](pages-outside-the-heap.md), three store nodes still took 79 µs and 8 kB for a write of the main job. In a profile, applying and its prefetching were 42% of a node, reads 9% and checkpoints 8%.
A node with 3 million znodes took 16 s to restart, and two queues in its heap had no bound.

## Applying

We recorded every section and lookup that a node got from `bench fleet`, and replayed 2 million runs and 3 million lookups on one thread, with the core's cache emptied before each round. A checksum of all answers was the same for every variant.
A run took 1.6 µs. A program in C showed what the machine allows: 140 ns for a miss that waits for the last, but 12 ns for one of many, and 60 ns for eight lines together. **So the time was not the misses.**
To reach any byte took a chain of nine loads, through the partition, its index, a table of regions, a `ByteBuffer`, its segment and its scope. With some 80 instructions between two misses, few overlapped.

The machine was crowded, so compare only within a row, whose two sides ran at the same time.

| Change | ns for a run | ns for a lookup |
|---|---|---|
| One range of addresses; prefetching that first lists addresses and then only loads them; a shard picks its runs with no branch | 1,614 → 1,025 | 1,139 → 788 |
| `Unsafe` in place of checked access. **Not kept** | 854 → 762 | 669 → 675 |
| A range for each node, not one constant for the process. **Kept**, since the constant needs a mutable static | 922, 893 → 1,010, 954 | 633, 633 → 626, 690 |

Prefetching a section's bytes and the index's next line gained nothing that the noise let us see. Checking a section through `ByteReader` took 77 to 120 ns for a run, against 96 to 98: no clear gain either.

A checkpoint now prefetches whole pages, compares no keys in a page that it takes whole, and uses one block again. For that a file copies what is appended at once.
It is written at the pace of the log, where it was twice that. Its share of three nodes fell from 8% to 2%, in two profiles at different rates. [The resolver](a-ring-of-writes.md) has an entry of its own.

| One operation at a time, side by side, best of three, µs | 0.3 | now |
|---|---|---|
| A new small group; a set in one of a million | 0.82; 1.53 | 0.55; 0.77 |
| In a group of a million: an insert; a get; a clear | 2.23; 2.48; 2.44 | 1.69; 1.50; 1.78 |
| An append to a log of a million | 0.46 | 0.42 |
| A scan of 10,000 rows | 1,810 | 1,690 |
| Clearing a million groups; a log of a million; a group of 800,000 | 670,000; 59,000; 75,000 | 602,000; 42,000; **82,000** |
| A value of 99 kB: new; set again; read; cleared | 60; 76; 57; 32 | 51; 59; 44; 23 |

That was with the constant range. At first the harness copied each mutation and answer once more for the new code than for the old, which then seemed to win at appends (0.34) and large values (40, 54, 20).

## Restarting

A lone node with 1.1 GB of checkpoints and as much log took 7 s from its first read, on six crowded cores. It spent 1.3 s searching the empty ends of two segments byte by byte, and two threads waited over a second each for reads of 512 kB, one at a time.
Now that search takes 0.4 s, other threads read ahead (`ReadAhead`), a segment stays open between reads, and the replay asks for 16 MB at a time. A node with much on its disk skips the [warm-up](../requests/warming-up.md), which alone would take 5 s.

The log is still read twice. The first reading goes on beside the loading of the checkpoints, so to drop it would gain little.

## What waits

- The writes that a copy misses lie in slabs, and count as data.
- With 16 MB of answers on their way from the shards to the links, further lookups are sent back as busy.
- Slow links share one bound, and the worst of them is closed. Each used to have 64 MB.

## The code

`Rehearsal` linked the leader's code ahead of a failover, which the ahead-of-time cache now does. We killed the leader of eight fresh clusters with it, and eight without. The longest pauses were 57 to 162 ms with a median of 97, and 79 to 213 with a median of 99.
So its 266 lines are gone. A node that runs without the cache, as with another collector, is slower at its first failover. Headers and segments are always written as 0.3 has them.
The store is still far over its aim of 19,700 lines. We found no other mechanism that is dead.

## On 32 cores

`48b8f705` took turns with itself plus these changes, but for the replay's larger reads and the deleted rehearsal. **The host spoilt the first two runs of each side:** they waited 550 to 2,500 s for it, and the third 47 to 74. No answer was wrong.

| | Before | After | Goal |
|---|---|---|---|
| The store's µs for a write, at 45,000 a second | 110, 89, **83** | 77, 70, **57** | 45 |
| The same at 85,000 | 73, 61, **58** | 50, 47, **42** | 40 |
| Its kB there | 7.0, 7.4, 6.8 | 4.9, 4.8, 4.7 | |
| Write p99 at 45,000, ms | 7,635, 111, **23** | 70, 95, **20** | |
| Seconds from `kill -9` to serving, at 50,000 a second | | 22, 19, **9.0** | 5 |
| `bench store`, thousands a second | | 332, 435, **682** | 1,200 |
| The same with `store.front-loops=3`, and nine threads of load | | 577, 591, **864** | |

So every goal is still missed.

- In a profile at 22,000 writes a second, only a third of the store's CPU is now paid for each write. The rest is the rounds' packets, syncs and wake-ups, and the compiler.
- Of the 9 s, 2.6 went to starting the process and about 5 to the replay. In a later profile the thread that reads the log was idle for three quarters of the restart. The larger reads came of that, and have not been timed.
- The leader's main thread is still the busiest under `bench store`.
- An idle node with four servers took about 0.14 of a core besides its compiler, on the crowded machine. That is spread over their polls and commits, and we changed nothing for it.
- **30 million znodes have not been run.** Working out their checkpoint showed [a bug](../../bugs/store/bug-a-large-store-outran-its-checkpoints.md).

## An hour of changing sizes

A real node with `store.memory=1g` had its 100 MB replaced each minute for 62 minutes, by values of a new size between 100 bytes and 90 kB. One in 500 stayed for good, so the data grew to 116 MB.
Beside its heap of 320 MB the process took 329 MB after two minutes, 364 after twelve, 433 after eighteen and 435 at the end. It had the one range of addresses, and none of the other changes.
