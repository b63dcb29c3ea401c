# A slow node filled its disk

2027-01-10 · current

**Found by** a model, [measuring on separate machines](../../measurements/where-the-time-goes-on-separate-machines.md).

**How it showed.** One node fell behind, and kept 11 and 12 GB where its peers had 4 to 6. On a disk of 8 GB it stayed out.

**Cause.** We found this by reading, and have no logs of that node's files. The log of sections was trimmed only behind the node's oldest checkpoint. A node that is too far behind copies all its partitions, at about one in two seconds there, and its oldest file stays until the last has come. All that is written meanwhile piled up.
[The bound for hung checkpoints](bug-one-hung-file-harmed-the-whole-store.md) applied only after a hang of 5 s or two failed tries, and not to files that were merely slow.

**Fix.** The condition is gone. Any log that is longer than peers and checkpoints ever need is trimmed by a majority's checkpoints, as the order log is. That length is 2 GB and three times the data, which with the checkpoints is within what the guide asks for.
An exhausted disk is trimmed so at any length.

[A disk that a few seconds of writes had filled](../capacity/bug-a-node-with-a-full-disk-stayed-out.md) could trim nothing, since the node had to apply more first and had no room to log that. Such a log now counts as what a copy would free.

On real processes with `store.memory=256m`, one node's checkpoints took 3 s for each sync, under 12 MB of writes a second. These are the most MB on a disk so far. The case on separate machines has not been run again.

| MB written | 700 | 1,060 | 1,420 | 2,500 |
|---|---|---|---|---|
| The slow node, before | 775 | 1,096 | 1,480 | Not run |
| The slow node, now | 772 | 1,063 | 1,095 | 1,096 |
| Its peers | 767 | 904 | 905 | 910 |

**Cost.** A slow node that restarts after such a trim copies its partitions.

**Tests.** `FallingBehindTest.theLogOfANodeWithSlowCheckpointsOrCopiesStaysBounded`, and `FullStoreTest.aNodeWhoseDiskWasFilledByAFewSecondsOfOverwritesCatchesUpAfterThem`, which was expected to fail.

## One node's checkpoints hang, and another stops

Writes then end when the order log is full. No store with three copies can avoid that for good. A confirmed write must be on two disks, and only one node still saves its state.
The second has its last checkpoint and its logs, so it needs every later entry and section. Those grow with each write, and its disk is finite. So the store must stop, or confirm writes that one disk's loss would take.

What can be chosen is when. The order log could be kept on disk alone, which would move the end from its bound in the heap to that of the disk. But a node reads that log into its heap at each start, so the hung node could then not be restarted, which is the cure. We did not build it.
`status` says that the store cannot survive a failure from 5 s after the hang, and writes go on by themselves when either node is back: `FullOrderLogTest.itStopsGrowingWhileCheckpointsHangAndTheStatusSaysSo`.
