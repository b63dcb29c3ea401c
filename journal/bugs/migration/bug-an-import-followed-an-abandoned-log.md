# An import followed a log that ZooKeeper had abandoned

2027-01-09 · current

**Found by** a model, testing the operator's tools of 0.4.

**How it showed.** A ZooKeeper that stood alone had had its log copied to a new `dataLogDir`. The import was given the old one, said `Caught up`, and cut over with none of 100 later writes.

**Cause.** A lone server logs each write before it acknowledges it, so the import compared its log with nothing, even when `--zookeeper` named it.

**Fix.** A following import refuses at its start if the ZooKeeper that has these snapshots is configured with another log folder. And the log must reach the highest zxid that a named lone server has shown.

**What stays.** With neither a process that it can see nor `--zookeeper`, an abandoned log looks like that of an idle server.

**Cost.** None.

**Test.** `FollowingImportTest.aLogThatZooKeeperNoLongerWritesIsRefused` has the first check. The second has no test of its own.
