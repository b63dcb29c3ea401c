# An import of a running ZooKeeper was served

2027-01-05 · current

Without `--follow`, an import of a ZooKeeper that went on writing let clients in, then warned, and exited with 0.

**Cause.** It looked for later writes only after it had opened the store, so that a rehearsal could use the live directory.

**Fix.** It looks before it opens the store, and fails unless it has `--incomplete`.

That test later failed once on FoundationDB: the import was served. By reading, its small tree had loaded within a pause between two of ZooKeeper's writes. If another process has the log open, it now watches it for 3 s more.

**Cost.** A rehearsal on a busy server's own directory needs that option.

**Test.** `ImportTest.anImportThatZooKeeperHasOvertakenIsNotServed`.
