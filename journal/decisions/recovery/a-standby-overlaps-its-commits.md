# A standby overlaps its commits

2027-01-10 · current

## Problem

A standby should apply 300,000 writes a second, and [had managed 123,000](a-standby.md#what-one-standby-carries). It has two limits, which we measured apart. **This removes one. The goal has not been shown, for the standby or the archiver.**

**Waits in a row.** A part of 8,192 changes was sent only when the one before had committed, so 300,000 a second left 27 ms for a commit of 3 MB, with its sync.
In virtual time, where CPU is free, 300,000 sets took 3.03 s, with syncs of 40 ms and the primary 80 ms away.

**CPU.** [A script](a-standby-overlaps-its-commits.py) drained a backlog of `bench fleet`: 249 MB, from 624,000 acknowledged writes and the creation of 100,000 nodes. These are seconds of CPU, with the start and warm-up of a new JVM, so they overstate a steady reader's.

| Thread | Standby | Archiver |
|---|---|---|
| The command's own | 4.1 | 4.1 |
| The loop for the standby's store | 3.1 | |
| The loop for the primary | 1.2 | 1.7 |
| The compilers | 6.0 | 3.0 |
| The standby's store: its main thread, and each of two shards | 1.3, and 1.0 | |

Of the standby's own thread, 28% builds mutations, 17% finds the nodes in the draft, 14% decodes, and 13% applies. Its loop spends 39% on encoding transactions, and most of the rest on reading nodes.
The archiver's thread spends about a third each on decoding, on encoding again, and on zstd.

## Options

| Option | By itself |
|---|---|
| **Up to three parts under way, each with `commitAfter` on the one before.** | Chosen. The 300,000 sets take 1.34 s in place of 3.03, with the first fetch. With syncs of 200 ms, 91,000 changes take 2.2 s in place of 5.0. |
| [Decode on the primary's loop](a-standby-overlaps-its-commits.patch), as it reads ahead. | Dropped. The archiver's own thread took 12.1, 14.1 and 14.5 ms for a MB, in place of 15.4 to 16.3, but it drained no faster. The standby's thread gained nothing, and its collector's time about doubled. |
| Larger parts. | Not built. They take as much memory, and the store would still idle between them. |

## Why no write can be skipped

[A standby once did](../../bugs/recovery/bug-standby-skips-writes.md). The transactions of one part were a chain already, and the chain now runs on through the parts: none commits unless the one before has, and each depends on the import lock.
Outcomes are taken oldest first. Only then does the state count as durable, which is what the primary's cursor follows, and only then does the draft let go of a part's nodes. A failed part stays at the head, so every later wait fails too.

A part's version ages while earlier ones commit. So it joins others only up to 16 transactions, and never on a store that does not overlap dependent commits, such as FoundationDB.
The cost is the nodes of two more parts in memory.

`StreamBacklogTest` fails a quarter of the commits in four ways. All four cases fail if a part does not follow the one before.

## On real processes

Each cluster had one store node, and they were 30 ms apart. All ran on four cores of a machine whose load was 70 to 110. Old and new took turns, and the new had both changes. A MB is about 2,500 acknowledged writes.

| MB a second, from the cursor's first move | Old | New |
|---|---|---|
| Standby | 29, 35, 38 | 34, 37, 33 |
| Archiver | 58, 78, 78 | 77, 84, 78 |

**That is no gain:** about 85,000 writes a second for the standby, and 195,000 for the archiver. The cores were crowded, and compilers took a third of the command's CPU. One run with only the overlap, beside other tests, gave 28.
After these runs, and three kills while it caught up, `promote` found the trees equal.
Later, at a load under 30 and with the overlap alone, the old standby drained 42, 46, 44 MB a second, and the new 38, 49, 48. With this disk's syncs and four cores, CPU seems to be the limit that binds.

## Wrong guesses

We expected decoding to be worth moving, since it is a third of the archiver's thread. We also guessed that the run with syncs of 200 ms would take under 2 s.

## What stays

[A later entry](a-standby-waited-for-its-own-loop.md) found why this gained nothing, and changed the sizes of the parts and of the chain.

- Run the script on quiet cores, with a backlog long enough for a warm JVM. 300,000 a second leaves each thread 3.3 µs a write.
- The draft is written out for every 900 kB of changes, counted before they are folded. Counting what is written would fold more changes of busy nodes.
- An archiver could patch zxids and times in the stream's bytes, and neither decode nor encode them.
