# An import lost the children of a node that was made again during a snapshot

2027-01-06 · current

A tester of the operator's tools deleted and created directories while ZooKeeper wrote its newest snapshot. The import, plain or following, said `Imported and verified` and lacked 23 of 522 acknowledged nodes, live locks among them. Version 0.2 does the same.

**Cause.** The snapshot is fuzzy: it had the new directory and its child. The log was then applied by ZooKeeper 3.9.6's own tree. The delete removed the directory but left the child, and the create made an empty one.
The child's create failed, since its path existed. So no parent listed it, and the walk that fills the store never met it.

**Fix.** In `ObservedTree` a create replaces whatever is at its path, and a delete takes along all that is below. The log has only writes that succeeded, so what is in their way comes from later in the log, which will make it again.
So a node that was created since the snapshot began is built from the log alone. Any other was there throughout and is in the snapshot, and each later write either sets its fields outright or only raises them.
An import also refuses if its walk meets fewer nodes than the tree has.

**Cost.** With `--incomplete` and a log that breaks off before the snapshot was finished, a node that this part of the log creates is as the log has it, without the later children that the snapshot may hold.

**What no file tells.** Before 3.6 the end of a session is logged without its nodes. If an older ephemeral goes that way after its parent was written and before its own turn, no file has its path.
The parent's `pzxid` is then the one before, as in a ZooKeeper that starts from those files.

**Tests.** `FuzzySnapshotTest.theImportIsWhatClientsLastSaw` commits random transactions between any two nodes of a snapshot, and compares every node, Stat, ACL and session. Without the fix each of its three kinds fails within 34 seeds, and with it 4,000 of each passed.
`aNodeThatItsParentDoesNotListIsNotPassedOver` has the refusal.

**An attack on the fix** found that it gave a held lock to a client that ZooKeeper 3.5 had refused, for 6 of 9,404 nodes. Before 3.6 a race with the end of a session can log a create that then fails. Only a node that is no older than the create is replaced now (`aLoggedCreateOfANodeThatIsOlderChangesNothing`).
