# An ACL's version came again after an undo and a loss

2027-01-09 · current

**Found by** a model, testing the operator's tools.

**How it showed.** `restore FILE --path` put a node back, its ACL was set, and a restore lost that. The next ACL got the same version, so a `setACL` with the lost one succeeded.

**Cause.** No zxid tells when an ACL was set, so `VersionSkips` only lifts its version to a floor, which was the margin of the losses in the node's life. There were two ways to be above that already. An undo from a backup raised the version by a loss's whole margin. And either undo passed the floor of an earlier loss on to a new node, whose own floor did not count that loss.

| Option | Verdict |
|---|---|
| Store the zxid of each node's last `setACL`. | Exact, but it changes every node's row, the stream and the backups, for a field that is hardly ever set. |
| Skip the margin at every `setACL` after a loss. | About 35 sets would use up an `int`. |
| **Keep versions below the next floor.** | Chosen. |

**Fix.** The floor counts every loss of the tree, so each new one lies at least a million above the last. An undo from a backup raises an ACL's version by 1,000, and by one for each minute of the backup's age, so that a later run from the same file starts higher.

**What is left.** A version that is above the floor for another reason skips nothing. That takes a million sets of one ACL, a backup that is two years old or of another tree, or a node that 0.5 put back from a backup.

**Test.** `BackupUndoTest.aLaterLossSkipsTheVersionsOfARestoredAcl`, with and without an earlier loss.
