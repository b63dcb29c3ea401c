# An export gave a lock two holders

2027-01-09 · current

**Found by** a model, testing the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| After a plain export, a Curator waiter took a lock with its old node, beside the next holder. | ZooKeeper refused its password at once, but kept its nodes for a timeout. | The sequential ephemerals of such sessions are left out, as in a restore, and the export waits for their timeouts. |
| `export --backup` made a container persistent, with a lower counter. | Only an export of a store folded an undo's first name into the counter. | Every item is folded as it is added. |
| An export that failed at its last rename left the store stopped. | That step lay outside the move. | It takes the stop back too. |

**Cost.** Without `session.exportable`, an export with such locks takes at least their longest timeout.

**Tests.** `ExportedSessionsTest`, and `ExportTest` for the last.
