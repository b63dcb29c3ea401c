# Counting descendants

2027-01-10 · current

## The problem

`getAllChildrenNumber` was the worst row of [the first survey](../../measurements/time-wide.md): 13 counts of 50,000 znodes a second, where ZooKeeper made 300. It was also refused above 100,000 znodes.

Only a znode's own list says whether it has children, so a count scans one list for each znode. For each of those it made a string, a path, a range, a cached range and a map entry, and kept them all.
It asked 256 at a time, and ran again from the top after every load.

## The options

| Option | Result |
|---|---|
| One scan across groups, of all lists whose names begin with the path. | Not built. The built-in store finds groups by their hashes, so such a scan looks into every group of all 96 partitions. |
| A count in each znode. | Not built. Every create would add to all its ancestors, and the main job would pay for a rare call. |
| An index of the children that have had children. | Not built: see below. |
| **Stream the lists** (`DescendantCount`). | It keeps no name once its list is asked for, makes each key from the bytes of a row, and asks about 2,000 at a time. |

These are single runs of `count:4:50000` and `counttree:4:10:4`, on eight crowded cores. The run after the change was profiled, which slowed it. The CPU is that of servers and store for one count.

| | Flat: counts a second | CPU, ms | Tree of 11,110 | CPU, ms |
|---|---|---|---|---|
| Before | 12 | 180 + 87 | 51 | 45 + 26 |
| After | 29 | 56 + 65 | 105 | 15 + 16 |
| After, on 32 cores without other work | 73 | 24 + 26 | 220 | 8 + 8 |
| ZooKeeper there, with about 250,000 znodes in all | 437 | 40 | 570 | 27 |

Memory no longer grows with the subtree, so the limit is now a million znodes. That is what the time allows, since a version lasts 5 s: a tree of 980,199 took 1.4 s on crowded cores.

## The floor

**The row is still at a sixth of ZooKeeper's,** though the CPU of a count is now about the same. One scan that finds nothing costs half a microsecond in the server and as much in the store, and the profile is flat. So 50,000 znodes take 50 ms, one batch after another.
With several batches under way the server's half would be the floor, which is 125 counts a second on three servers.

The two costs are of different kinds. Ours follows the subtree. ZooKeeper goes through every znode that it has, on all its cores at once: it spent 27 ms on the small tree, and 40 ms on the large one.
So on a tree of three million znodes it should need some 300 ms of CPU for any count. We did not measure it at that size.

## The index, if counts come to matter

A znode's first child would also write the znode into a list at its parent. A count would then add up the Stats of those, and a flat directory would cost one trip.

The difficulty is to know that such a list is whole. Servers of 0.5 would not write it, nor would a standby or an import of 0.5. And a transaction that was decided before the upgrade was confirmed may commit after it.
A mistake would be a wrong answer that lasts. So old trees would need a migration, and each container of a lock would pay two more mutations. That seemed too much for a call that we know no application to make often.
