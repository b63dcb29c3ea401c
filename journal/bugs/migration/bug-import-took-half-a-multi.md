# An import took half a multi

2027-01-06 · current

A tester of [another fix](bug-import-lost-the-children-of-a-recreated-node.md) found this, in the files of a ZooKeeper 3.4 ensemble. The import was verified, and lacked 96 of one multi's 100 creates. It took 2 of 145 snapshots under such a load.

**Cause.** Before 3.5.5 the tree's last zxid rises with a multi's first step. A snapshot that begins just then is named for a transaction of which it has only a part, and the replay began after it.

**Fix.** If the log has the transaction for which the snapshot is named, and that is a multi, it is applied again. That is harmless, as it is for all that a snapshot has from later on.

**Cost.** One log file is read twice.

**Test.** `FuzzySnapshotTest.aMultiThatTheSnapshotHasOnlyBegunIsFinished`.
