# A prompt restore gave a held lock to another

2027-01-09 · current

**Found by** a model, following the manual.

**How it showed.** kazoo with a timeout of 40 s took a lock after the last backup, and its cluster fell silent. The restored cluster gave that lock to another session 14 s later.

**The cause.** Only a promotion had an embargo on new ephemerals.

**The fix.** A restore, from a backup or an archive, imposes it in the transaction that opens the store. It lasts for the lost cluster's longest timeout, which the backup now names. A server whose limit is above the default notes that in the store, since the backup's own configuration may lack it.
A planned move carries an embargo that is running. ZooKeeper has none, so an export waits before it puts its folder in place.

We did not count the backup's age against the wait: the cluster may have served until a moment ago. Nor does a backup that saw no server excuse it, since servers may have run afterwards.

**What models found in this fix.** Servers of 0.3 know no embargo, so on the way back there the command now waits. And a restored place in a lock's queue gave two holders: Curator gave its session up, found its old node, and acquired with it just before it expired.
So a restore after a loss leaves sequential ephemerals out, and the embargo covers their holders. We keep the others, whose absence would tell clients that a live member is dead. `WithoutClientsTest` has that.

**The cost.** No lock can be taken for 40 s after a restore, unless the operator gives `--down-for`.

**Tests.** `RecoveryTest.locksWaitForTheLostClustersLongestTimeout`, `BackupAndRestoreTest.noOldSessionResumesAndNoLockIsGivenWhileALostOneMayBeTrusted`.
