# A node that had missed the deletes kept an empty store full

2027-01-09 · current

**Found by** a model, testing [the fix for hung disks](../store/bug-the-store-counted-on-a-hung-disk.md).

**How it showed.** A full store was emptied, and went on refusing creates. One follower was cut off one way, or its disk had hung within a checkpoint, which keeps deleted pages. A paused follower's return caused a few refusals too.

**Cause.** Any node's word that its memory was full counted, unless it was both behind and had a stuck disk. That fix had mended one example.

**Fix.** A node that is behind or stuck is as full as its partitions are on the nodes that are up to date. It has room if they come to less than 85% of its mark. So a small node that is behind still stops the writes that would outgrow it.

**Cost.** A node whose checkpoint hangs may now outgrow its memory, and stop.

**What is left.** The same tester filled a disk far smaller than the guide asks for, and deleted the data. That node stayed out, since it has no room to log the deletes. It says that it waits for room, and comes back if it is given some or is wiped.
To drop its files by itself would give up writes that it has vouched for. [That](bug-a-node-with-a-full-disk-stayed-out.md) and [the cost above](../store/bug-one-hung-file-harmed-the-whole-store.md) have since been fixed.

**Test.** `AilingNodeTest.andBesideANodeThatMissedTheDeletesUnlessWhatIsLeftWouldFillIt`. The finder's script for the cut passes. The one for the hung checkpoint could not set its case up on a crowded machine.
