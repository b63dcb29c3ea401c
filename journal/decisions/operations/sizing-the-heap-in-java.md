# A node's heap is sized in Java, and the unit shows the notes of restores

2027-01-10 · current

**Found by** a model that read the packaged unit against systemd's manual, on 0.5.

## Problem

[The launcher](launcher.md) sized the heap in bash. It had its own pattern for `store.memory`, which missed a continued line, and it read only the root of the cgroups, which has the limit only in a container.
So it did not see a unit's `MemoryMax=`. With a limit of 2 GB in a mock of the cgroups' files, a store node planned for 103,176 MiB, and a server touched 2,048 MiB at its start.

A JVM must be told its heap as it starts, so Java can choose it only in an earlier JVM. That costs time at every restart.

## Options

Each figure is the median of nine runs of the earlier JVM alone, for a store node. The 32 cores had a load of about 60.

| Option | ms |
|---|---|
| A JVM that does nothing | 55 |
| The command's options by picocli, with no cache | 692 |
| The same, with an ahead-of-time cache | 560 |
| Only the configuration's parser and the JDK's figure for memory, with no cache | 367 |
| The same on ZGC, so as to share the nodes' cache | 420 |
| **The same on the serial collector, with a cache of its own** | **189** |

We guessed that finding the list of settings by reflection for each line was much of the rest. Keeping that list gained nothing (249 ms against 226, at a load of 110), and was dropped.

Two designs with no earlier JVM were argued and not built. A node could start on a remembered answer and replace itself if that is stale, but it would touch the old heap under a new, lower limit first.
Or it could set its soft limit as it runs, but not its largest heap.

## Choice

`NodeMemory` prints the options, and the launcher puts them behind the operator's. The arithmetic is unchanged: twelve combinations of options gave the same flags from both launchers.
In the mock, the store node now plans for 1,638 MiB and the server touches 204.

Old and new launchers took turns on the same jars, nine starts each, until the node said that it listens. The load was over 100, so these show only that the cost is small beside a start.

| Median, s | Old | New | Old, again | New, again |
|---|---|---|---|---|
| Store node | 3.37 | 3.25 | 2.70 | 2.76 |
| Server | 2.09 | 2.07 | 2.54 | 2.70 |

The second pair had the list of settings kept. At that load the earlier JVM alone took 212 ms for a store node and 118 ms for a server, and 528 ms with a damaged cache. Its cache is 14 MB.

## The notes of restores

A server that finds an `fdbrestore` reads and leaves [notes](../recovery/a-tree-has-a-name.md) under its home and in `/var/tmp`. `PrivateTmp` hid the second, and the account had no home, which `ProtectHome` would have hidden too.
The unit now has a `/tmp` of its own but the machine's `/var/tmp`, and its home is the state directory. To move the notes elsewhere would have lost those that 0.5 left.

**Not run:** systemd itself, or a real limit of a cgroup. The mock had the files of cgroups v1.

**Tests.** `NodeMemoryTest`, `StoreHeapTest.storeMemoryIsReadAsTheNodeReadsIt`, and `PackagedUnitTest`, which only reads the unit.
