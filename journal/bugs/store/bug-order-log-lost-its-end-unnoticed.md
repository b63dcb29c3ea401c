# An order log lost its end, and the node served less data

2027-01-06 · current

**How it showed.** A lone node whose order log had been cut, or some of its files deleted, started without a word and lacked up to all of its znodes. So did three nodes that were all harmed alike.

**Cause.** A log that has lost its end looks like one that a crash has torn, and nothing outside it said how far it had come.

**Fix.** Each voter keeps a round that it has synced and committed in the file `committed` (`CommitFile`). A lone node whose log ends earlier stops, before it has changed a byte. A node with peers keeps its log but no longer vouches for it.
For disks without that file, a checkpoint past the log's end stops a lone node too, and a store that has sections is never taken for a new one. Version 0.2 ignores the file, so it needs no new format.

**Cost.** While there are writes, one small file is replaced every 50 ms on an only voter, and every second on others. No commit waits for it.

**The last 50 ms.** A loss of no more than that was still not seen, and we first called all of it inherent. Reading that proof again showed that it holds only if the power fails.
So an only voter now also notes each round in its directory's lock file, after the log's sync and before the acknowledgement, without a sync of its own (`Disk.note`). The note is never ahead of the log, and the kernel keeps it when the process dies.
A lone node that was killed or stopped therefore notices the loss of a single write. That costs one write of 16 bytes to the page cache for each of its syncs, and nothing in a store of several voters.

**Why the rest cannot be closed.** Take any protocol, and a disk that at a power failure loses what it synced last. In one run the node acknowledges a write, and the disk then loses all that was written since that write arrived. The node must stop.
In the other the power fails just as the write arrives, and the node must start by itself. The two disks are the same in every byte, so it does the same in both. Each further file or sync before the acknowledgement is lost with the rest.
`DamagedDiskTest.butThatDiskIsTheVeryOneThatACrashLeavesJustBeforeTheSync` makes two such disks.

A sync of the note would help only if the power failed, and then something cut the log's last 50 ms and spared the note. It would make each of a lone node's commits half as slow again,
so that with syncs of 400 ms they would pass the second within which [dead clients' locks go in time](../../../docs/develop/guarantees.md). A second copy on another disk is the cure, which is to say three nodes.

**Tests.** `DamagedDiskTest`, and `FileDiskTest` for the note. The extra sync showed that `OperatorTest`'s stalling disk hit the order log only by the luck of an even count. It now stalls both logs in turn, the order log as often as before.

**Attempts to break it.** Sound stores of one node and of three lost power or were killed some 2,000 times in virtual time, under load and at random syncs of their recovery. None refused to start, waited or lost a write.
Three logs cut alike and then forced served again, and did not wait at the next crash.
