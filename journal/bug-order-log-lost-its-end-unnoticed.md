# An order log lost its end, and the node served less data

2027-01-05 · current

**How it showed.** A lone node whose order log had been cut, or some of its files deleted, started without a word and lacked up to all of its znodes. So did three nodes that were all harmed alike.

**Cause.** A log that has lost its end looks like one that a crash has torn, and nothing outside it said how far it had come.

**Fix.** Each voter keeps a round that it has synced and committed in the file `committed` (`CommitFile`). A lone node whose log ends earlier stops, before it has changed a byte. A node with peers keeps its log but no longer vouches for it.
For disks without that file, a checkpoint past the log's end stops a lone node too, and a store that has sections is never taken for a new one. Version 0.2 ignores the file, so it needs no new format.

**Cost.** While there are writes, one small file is replaced every 50 ms on an only voter, and every second on others. No commit waits for it. So a loss of no more than that last moment is still not seen.

**Why that last moment cannot be closed.** `DamagedDiskTest.butThatDiskIsTheVeryOneThatACrashLeavesJustBeforeTheSync` makes two runs. In one the node dies before it syncs an entry, and must start again by itself.
In the other it acknowledges the entry, which the disk then loses, and must stop. The two disks are the same in every byte. Only a further write before the acknowledgement could part them, and a disk that loses
what it synced last loses that write too, which gives the same two runs again. A third sync would help only against something that cuts one file and spares the other. It would make each of a lone node's commits half as slow again,
so that with syncs of 400 ms they would pass the second within which [dead clients' locks go in time](../docs/guarantees.md). A second copy on another disk is the cure, which is to say three nodes.

**Tests.** `DamagedDiskTest`. The extra sync showed that `OperatorTest`'s stalling disk hit the order log only by the luck of an even count. It now stalls both logs in turn, the order log as often as before.

**Attempts to break it.** Sound stores of one node and of three lost power or were killed some 2,000 times in virtual time, under load and at random syncs of their recovery. None refused to start, waited or lost a write.
Three logs cut alike and then forced served again, and did not wait at the next crash.
