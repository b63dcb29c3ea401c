# Pages outside the heap

2027-01-08 · current

## Problem

A key group was an object and an array in the heap, and a large one had a `TreeMap` of more. In a profile of a node under `bench fleet` with 3 million znodes, applying took 31% of the CPU, young collections 11% and checkpoints 8%.
ZGC's heap gets no huge pages here. A znode took 1 kB, and data could fill only 45% of a heap, so 30 million did not fit a machine of 32 GB.

## What was built

1. **Slabs.** A node takes regions outside the heap, advises the kernel to use huge pages, and touches them ahead on a thread of its own (`NativeMemory`). Its shards share the free slabs. The simulator's regions are arrays of 128 kB, which die with their node.
2. **Pages of one size lie end to end** (`Blocks`). Once a 64th of them are holes, each further hole is filled with the last page. So a slab never stays with a size that has gone out of use.
3. **Only the index has a page's address** (`PageIndex`), which is what lets pages move. It is extendible hashing with tables of 8 kB, so no step rehashes more than 640 entries.
4. **A large group is a B+ tree of the same pages** (`KeyGroup`). A link names a page's tag in the index. Branches go through the undo log like leaves, so an old version of the tree needs no code of its own.
5. **One undo log for a shard,** not for each partition, in slabs that expire whole. Nothing visits all partitions any more. The price is that a checkpoint or a copy keeps the whole shard's past while it reads one partition.
6. **Mutations are applied from their section's bytes** (`Run`), and rows are copied into buffers for answers that are used again. A lookup is one object.
7. **A checkpoint keeps its form.** A leaf's rows are the bytes that the file always had, so it is one copy for each page, and there is nothing to convert or confirm. Checkpoints now load while the log is scanned.
8. **`store.memory`** bounds pages and heap together. If `-Xmx` had stayed the heap, the collector would have filled it with garbage beside the pages, and a container that was sized for it would have been killed. So the launcher gives the heap a share.

## Figures

**All of these are single runs on six cores of a crowded machine.** The counts of bytes hold, and the times say little.

| One node under `bench store` at 100,000 a second | 0.3 | now, with the new rounds too |
|---|---|---|
| CPU for a transaction, µs | 18.2 | 13.6 |
| Profiler's samples in applying | 4,080 | 3,700 |
| Bytes allocated for a transaction | 3,740 | 1,440 |
| Resident memory with `-Xmx8g`, GB | 7.4 | 3.2 |

Under `bench fleet` young collections fell to 0.7% of a node. With 3 million znodes and 15,000 sessions at 25,000 writes a second, a node counted 1.70 GB, versions included: 566 bytes for a znode, of which about 370 are in its checkpoint.
Against a run with 750,000, each further znode took 500. That would be 16 GB for 30 million, and a machine of 32 GB has a mark of 17. We did not run that size.

| One operation at a time, with no prefetching, best of three, µs | 0.3 | pages |
|---|---|---|
| A new small group; a set in one of 2 million | 1.02; 1.77 | 1.08; 1.23 |
| An insert in a group of a million; a get there | 2.03; 2.23 | 2.30; 2.15 |
| A scan of 10,000 of its rows; clearing it | 1,570; 40,000 | 1,730; 49,000 |
| Clearing 2 million groups | 1,730,000 | 1,490,000 |
| An append to a log of a million | 0.52 | 1.15 |
| A new value of 99 kB; setting one again | 41; 64 | 57; 65 |

So an append to a very long log is slower. It descends three branches, where the old group kept its last page at hand. The others are within what this machine's noise could do, but several lean the wrong way.

A node with `store.memory=512m` was flooded with values of 100, 20,000 and 90,000 bytes. It refused growth at 282 to 302 MB, and its whole process never took more than 690 MB.
`PagesTest` runs an hour of changing sizes in under 49 MB. With the moving of pages switched off it took 537 MB. Three nodes under a recorded load went from 0.3 to this code and back on their own disks, and an empty node of each kind copied from the others, with no wrong answer.

**The collector.** ZGC and G1 took 13.6 and 13.8 µs for a transaction, of which the collector's own threads were under 0.1. G1 paused for 4 to 11 ms about once a second. So a store node stays on ZGC.

## Goals missed

[A later entry](a-cheaper-store.md) goes on from here.

- **A restart in 5 s.** A lone node with 3 million znodes and 1.5 GB of log took 16 s under a profiler: 5 to start its processes, 5 to load 1.1 GB and scan the log, and 6 to replay that. The log is read twice, by one thread each time.
- **A tenth of the garbage.** What is left is a quarter each for checkpoints' blocks, incoming frames, and lookups.
- **No more code.** This added about 850 lines, for the allocator, the index and the tree that the JDK used to provide.

## Not chosen

Only the first was tried.

| option | why not |
|---|---|
| Free lists for each size, with no moving | A few survivors keep every slab of a size that was once common. |
| A log of pages with a cleaner | Each set would write a whole cold page, and change the index. |
| Memory for each partition | It could be dropped at once. But each of some 60 sizes leaves a part of a slab unused, and would do so 97 times and not 4. |
| A `TreeMap` of a large group's pages | With long keys the heap would again grow with the data. |
| Checkpoints four times as often, to replay less | The main job would pay for it all the time. |

## Wrong guesses

- We expected applying to fall to a third, as [the mirror's](../../experiments/a-mirror-of-the-tree.md) table suggested. It fell by a tenth here. Prefetching is still a fifth of a node, about 400 ns for each group though 32 are fetched together.
  We suspect that this virtual machine's host has small pages under our huge ones, and did not check.
- Holes were first closed after each batch, within a budget. A clear of a whole large group then needed its memory twice, as holes and as undo records. Closing them at once was also less code.
- Rounding values of 10 kB up by 9% failed `RoomToMoveTest`, and so showed an older fault. A node that passed its mark during a move stayed full at 95%, since it has room again only at 90%. It now looks afresh when a partition has left.
- Once rows made no objects, two fifths of the garbage turned out to be two copies of each answer.
