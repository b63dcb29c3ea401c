# An export gave a lock two holders

2027-01-09 · current

**Found by** a model, testing the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| After a plain export, a Curator waiter took a lock with its old node, beside the next holder. | ZooKeeper refused its password at once, but kept its nodes for a timeout. | Such sessions are left out if they own sequential ephemerals, and the export waits for their timeouts. |
| That wait let other Curator clients give their sessions up, and take locks in the same way. This came from our fix. | Their places were exported. | An export that waits for omitted locks leaves out every session that has a place. |
| `export --backup` made a container persistent, with a lower counter. | Only an export of a store folded an undo's first name into the counter. | Every item is folded as it is added. |
| An export that failed at its last rename left the store stopped. | That step lay outside the move. | It takes the stop back too. |

**Cost.** One dead or evicted client can so cost all lock holders their sessions. Without `session.exportable`, an export with such locks takes at least their longest timeout.

**Tests.** `ExportedSessionsTest`, and `ExportTest` for the last.
