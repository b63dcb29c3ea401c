# A subtree's restore set names back, and left children out

2027-01-10 · current

**Found by** a model, testing the operator's tools.

**How it showed.** A queue of a cluster that had once been restored was put into a new one, and `job-0002057012` followed `job-0147400005`. And a TTL node with 200,000 siblings was reaped before its child's level began. The child was left out, and the command exited with 0.

**Cause.** A backup's reader takes its cluster's offset off each counter, and `BackupUndo` relied on the target having the same. It made only containers wait for their children.

**Fix.** A counter gets whatever the backup's offset has over the target's, and versions skip the losses of both. A job that `--to` puts into another queue raises that queue's counter first, in both kinds of undo. A parent that has gone is made again with its child, if its time to live can have run out, or it is a container that can have been reaped. Otherwise a client has deleted it, and it stays away. If a node is left out, the command exits with 3.

To make a TTL node wait as a container does was not enough: its first child may expire before the second comes.

**Cost.** A client's delete of a TTL node whose time had run out passes for the reaper's.

**Tests.** `BackupUndoTest.aQueueOfAClusterThatHasSkippedNamesGoesOnAboveThemInAnother`, `aJobThatIsCopiedIntoAnotherQueueDoesNotBlockThat` and `aTtlNodeComesAgainForItsChildUnlessAClientHasDeletedIt`.
