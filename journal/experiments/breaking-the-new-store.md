# Breaking the new store

2027-01-08 · current

## Problem

The store got [pages outside the heap](../decisions/store/pages-outside-the-heap.md), [one sync for a commit](../decisions/store/one-sync-for-a-commit.md), [paced rounds](../decisions/store/rounds-by-the-load.md) and buffers that are used again, all at once. A reader who had written none of it looked for lost data, wrong answers and crashes.

**No write was lost and no answer was wrong. Small nodes ran out of heap,** which is fixed.

## The runs

Three store nodes and two servers ran as processes on six cores of a crowded machine. Sixteen clients of our own created, set, deleted and read nodes, and kept each acknowledged write's bytes, version and zxid.
Every read was compared with that. An audit read every node and listed every directory, often with one store node down. A write without an answer could have gone either way. A kill is `kill -9`.

| run | faults | acknowledged writes | result |
|---|---|---|---|
| `-Xmx512m`, a light load and then values of 0 B to 1 MB | Kills of each node and of all, and a wipe | 100,713 | **Two deaths** of `OutOfMemoryError`: at a restart, and while the wiped node caught up. The audits before the wipe were right. |
| `store.memory=256m`, filled and emptied with three sizes | A kill of all while full | 321,851 | It refused and recovered. Then **two nodes died at their start**, and the store stayed down. |
| *After the fixes:* the first, from the large values on | The same, with three kills in the middle of a checkpoint | 352,860 | Right. |
| The second, twice | The same, and a wipe while full | over 400,000 in the first | Right. |
| `-Xmx256m`, floods of reads of 1 MB | A paused server, kills and a wipe | 14,885 | Right, in 68,018 reads. The data fell to 0 MB after the deletes. |
| `-Xmx4g`, at 0.6 and 1.7 MB/s. The order log's growth showed carrying at the first only. | Kills of all at both rates, pauses and a wipe | 29,089 | Right. |
| Five nodes, with a few busy values of 1 MB | A kill of all in a checkpoint, and a peer paused while a wiped node came back | 167,857 | Right. |
| Disks of 8548b163, killed under load, opened and confirmed. Then 470,000 children of one directory. | Kills of all, once in a checkpoint, and a wipe | 964,848 | Right. |
| From cb78f24f, rolling, at 25 MB/s | A kill in a checkpoint | 247,432 before going back | Right going forward. **Not finished:** going back, a node of 0.3 took 66 s to catch up where the driver allows 60, and the run's five minutes ended. |
| The same at 1 MB/s: forward, back, forward and confirmed | That, and kills of all with the other version started on the disks | 70,308 | Right. |

Two faults were the driver's. In the first run it looked for the wrong file, and so aimed no kill at a checkpoint. And two upgrades were once started on the same ports, and are void.

## What was wrong

| cause | fix | test |
|---|---|---|
| Each start read the unused room of a log's segment into one array of up to 64 MB. That was harmless while the heap was all of a node's memory, and empty at the start. | `Segment` reads 64 kB at a time. | `SegmentTest` |
| The bounds on unsynced sections, the order log and the resolver came to 1.3 times the heap's share. The lookahead and each link add tens of megabytes that do not shrink with it. | Half as much may be unsynced. The share is the collector's soft maximum, and a burst may take 256 MB more. | `StoreHeapTest` |
| With `-Xmx8g` and a `SoftMaxHeapSize` or `InitialHeapSize` over 2 GB, which 0.3 took, the JVM did not start. The launcher also missed `store.memory` behind a byte order mark. | It sets both sizes, and finds the line. | `StoreHeapTest` |

The deaths left no stack, so the first two causes were found by reading, and their fixes were only run together.

The extra heap has a price. A full node of `256m` took up to 517 MB of the machine before, and up to 688 MB after. Nodes under 4 GB also stop carrying sections at a lower rate, down to half.
We first allowed 512 MB, and the collector used it without need. To scale every fixed bound with the heap would save that memory, but a link must take a transaction of 10 MB.

## What was read

Nothing was found in any of these.

| part | what was checked |
|---|---|
| Pages | Each window that is open when a block moves follows it. An emptied page outlives every round and checkpoint that sees it. The largest page, with its undo record, fits the least slab, and so do the pages of 0.3. |
| The undo log | The one copy of the past is not read after the next is made. A record grows only at the end of its slab. |
| Checkpoints and copies | A walk of the index survives a table's split. A copy that is given up has no blocks under way when the next begins. |
| `RecentWrites` | A lost generation makes older readers conflict, also after a wrap or a `clear`. |
| Buffers | A bundle, a frame of lookups and an answer are each copied before their writer is used again. Rows that are read in place lie in a frame that is not lent. A server copies all that it keeps of a lent one. |

## Still open

- The writes to a partition that is being copied wait in the heap without a bound, and the bounds for links are for each link. No run died of either, but there were only two servers.
- In a node of `256m`, 94 MB of values of 1 MB took 137 MB, since each of their parts has a small slab to itself.
- No real loss of power was tried: `kill -9` loses nothing that the kernel has.
