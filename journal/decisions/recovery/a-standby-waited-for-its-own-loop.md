# A standby waited for its own loop

2027-01-10 · current

## Problem

A standby and an archiver should each manage 300,000 writes a second. [Overlapping the standby's commits](a-standby-overlaps-its-commits.md) had gained nothing on real processes, and we blamed one thread's CPU.

We replayed one backlog of `bench fleet` again and again: 2.3 million writes on 500,000 nodes, at 341 bytes a write. A patched reader never moved its cursor, and only the second half was timed, when the JVM was warm.
Each cluster had one store node, without a delay between them. All ran on six cores that others shared, at a load of 60 to 120, where the benchmark's probe found a core 1.6 times slower than at its best.

The standby's busiest thread took 3.4 µs a write, but a write passed only every 11.7 µs. So it mostly waited. A profile by the wall clock, and the kernel's count of each thread's time in the run queue, showed for what.

1. **Every wait went through the store's loop,** even for an answer that had come long ago. That loop was meanwhile encoding the part before. So the two threads took turns, and no number of commits under way could help.
2. **The version for a commit was asked for last.** That look stood behind the earlier commits and reads, in the loop and in the store. It took 28% of the thread's time once the first cause was gone.
3. **Only one part's nodes were read ahead,** and those reads stood behind the encoding too: 27%, once the second cause was gone.

## Options for the standby

Each row builds on the chosen ones above it. CPU is in µs a write. The rates moved with the load, so trust only large steps.

| Option | Its own thread | Its store's loop | Writes a second | Load | Verdict |
|---|---|---|---|---|---|
| Before | 3.36, 3.36 | 2.95, 3.01 | 85,000, 147,000 | 112, 62 | |
| Take an answer that has come without the loop | 3.49 | 3.20 | 115,000 | 107 | Chosen. It was profiled, as was the first run above. |
| Ask for the version with the nodes, and leave old data in the store | 3.00 | 2.63 | 151,000 | 108 | Chosen. |
| Fold 8,192 changes into one transaction, in place of about 1,000 | 3.33 | 2.87 | 134,000 | 114 | Dropped. |
| Fold 16,384 | 3.22 | 2.50 | 145,000 | 119 | Dropped. It spared the store's shards 14%. |
| Parts of 4,096 changes, four read ahead, eight committing | 3.29 | 2.86 | 181,000 | 68 | Chosen. |
| Parts of 2,048, eight ahead, sixteen committing | 3.32 | 2.94 | 158,000 | 77 | Dropped. |
| Look a parent up once, and check a transaction's size on the loop that encodes it | 2.92, 2.92, 2.88 | 2.93, 2.92, 2.88 | 162,000, 173,000, 179,000 | 65 to 76 | Chosen. |
| Read on a second loop | 2.88, 2.78, 2.86 | 1.71, 1.62, 1.69, and the second 1.2 | 189,000, 221,000, 205,000 | 64 to 73 | Chosen. These took turns with the row above. |

The two options to fold only changed `TRANSACTION_BYTES` and `PART_CHANGES`. The standby's store takes about 1.6 µs on its main thread and 1.4 on each of two shards. The primary's takes 0.6, as does the loop that reads from it.

Last, old and new took turns with the primary 80 ms away, at a load of 220 to 240. The times are those of the standby's own thread, in µs a write.

| | Writes a second | CPU | In the run queue | Waiting for others |
|---|---|---|---|---|
| Old | 80,000, 83,000, 88,000 | 4.2, 4.0, 3.7 | 3.3, 2.8, 2.9 | 5.1, 5.3, 4.7 |
| New | 68,000, 94,000, 143,000 | 3.5, 3.5, 3.3 | 9.3, 4.7, 2.5 | 2.1, 2.4, 1.2 |

## The archiver

Half of its thread's 3.3 µs was Zstandard, and a fifth was encoding. A stretch is now cut into frames of 4,096 changes, which other threads encode and compress. The thread takes 1.0 µs, and each of five helpers up to 0.6. The rate went from 218,000 to 254,000.
The frames are written together before the header, as one was. A frame may now end within a transaction, which no reader minds: each goes by the zxid of a frame's last change.
We did not patch the stream's bytes in place of decoding them. That would write the format a second time, and would leave the larger half on the one thread.

## Why the standby is still a prefix

- Any version since the lock was taken will do for a commit, since it depends on the import lock alone. Only its age matters. One that is over 0.5 s old when there is room in the chain is replaced. Before, a version aged unseen during that wait.
- A node is read only if no part that is uncommitted holds it. A part lets go once its commit is known, and the read is at a fresh version. That holds on any handle, and however far ahead the read is.
- No change builds on a node's data, and a store keeps sending those of a quota's limits.

## Failures within a chain

A model that had not written `CommitChain` read it, with both stores' `commitAfter`, and found no hole. A commit follows the last one sent unless all are known to have committed. A failed or unknown one fails all that follow, and whatever arrives late conflicts with the next taking of the lock.

[A script](a-standby-waited-for-its-own-loop.py) harms the standby's store whenever commits flow again, and then lets `promote` compare the trees. They were equal in both runs.

| Store | Faults | Failed chains in its log |
|---|---|---|
| Built in, three nodes, syncs of 150 ms | Two nodes killed or frozen, 7 times | 8 |
| FoundationDB, one process | Killed, 9 times | At least 8 |

## What stays

- **300,000 a second has not been seen** for either, since no cores were free. On quiet ones, run `bin/measure signalbox 'readers: fleet --rate 50000 --seconds 60 --keep'`.
- The standby's own thread is the limit again. A third of it builds mutations, which the loop for reads has room to do.
- No speed was measured on FoundationDB, where a part waits for the one before and is now half as large.
- A step that takes over 5 s, on a very slow store, outlasts its version of the primary. The standby warns that the primary did not give its changes, and goes on from where it is.

## Wrong guesses

We expected folding to be the largest gain, since the load is skewed. Presumably a larger draft falls out of the cache, which costs what the fewer mutations save. We also took the limit for CPU, when the threads were idle half of the time.
