# A node whose disk had filled stayed out after the deletes

2027-01-10 · current

**Found by** a model, [testing a full store](bug-a-stale-node-kept-an-empty-store-full.md).

**How it showed.** One node's small disk filled, and it fell behind. The data were deleted, and it went on waiting for room.

**Cause.** It had no room to log the writes that it had missed, so it never came to the deletes.

**Fix.** Once its peers' partitions would fit, and are smaller than its own, it gives up what it has in memory and copies them. Each copy takes the place of one checkpoint, and the log is trimmed only behind those. So its disk never lacks a write that it has vouched for.
It first follows the order log to its end, since a copy needs every section from its start on.

**Found on the way.** A node that restarted on such a disk fetched more between two measurements than there was room for, and stopped. On a tight disk the log of sections now counts what it appends against the last measurement.

**Cost.** A copy of what is left. The first partition must fit beside the old files, in about 80 MB.

**Test.** `FullStoreTest.orOnceWhatIsLeftFitsOnIt`.

## A disk smaller than the reserve still stayed out

**Found by** a model, testing the fix with real processes and a disk of 330 MB.

**Cause.** "Would fit" went by the node's capacity, from which the whole reserve of 512 MB is taken. Below about 550 MB even an empty store did not fit.

**Fix.** What is left also fits if it is well under what the node's checkpoints could take before it is exhausted. The capacity that it tells its peers is the same as before.

**Test.** `FullStoreTest.evenIfThatDiskIsSmallerThanTheReserve`.

**Still open,** and found by a first form of that test. Sections stay in the log until the node has applied some seconds past them. If those seconds' writes alone fill its disk, it can neither trim nor go on, though its data are no larger than its peers'.
A copy would free that log. [That has been done since](../store/bug-a-slow-node-filled-its-disk.md).
