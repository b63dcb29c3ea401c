# An import of a running ZooKeeper was served

2027-01-06 · replaced by [rehearsals that say so](../../decisions/migration/rehearsals-say-so.md)

Without `--follow`, an import of a ZooKeeper that went on writing let clients in, then warned, and exited with 0.

**Cause.** It looked for later writes only after it had opened the store, so that a rehearsal could use the live directory.

**Fix.** It looks before it opens the store, and fails unless it has `--incomplete`.

That test later failed once on FoundationDB: the import was served. By reading, its small tree had loaded within a pause between two of ZooKeeper's writes. If another process has the log open, it now watches it for 3 s more (`Activity`), and warns if it stays still.
The test was at fault too: nothing made a write fall between the import's reading and its look. Now it holds the import at `Verifying`, makes one write, and lets it go on.

**Still open,** as reading that change found: a ZooKeeper that stays idle for those 3 s can acknowledge a write afterwards. No wait is long enough. Take two runs with the same command on the same idle server.
One is a rehearsal, which must be served. In the other the operator forgot to stop ZooKeeper, and a client writes a minute later, so it must not be. They are the same until the import has ended.
Only a new, required option could tell them apart, and would refuse what works today. A server that this user cannot see gets neither the wait nor the warning. `--follow` does refuse to cut over while it sees ZooKeeper run.

**Cost.** A rehearsal on a busy server's own directory needs that option, and one on an idle server takes 3 s longer.

**Tests.** `ImportTest.anImportThatZooKeeperHasOvertakenIsNotServed`, and `ActivityTest`, whose `oneThatWritesOnlyLaterDoesNotOvertakeAnImportThatIsServed` is expected to fail.
