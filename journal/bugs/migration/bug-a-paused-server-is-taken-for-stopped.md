# An export or a planned move took a paused server for stopped

2027-01-09 · current

**Found by** a model, testing the operator's tools. The guide had listed it as a limit.

**How it showed.** A server was paused during an `export`, or during the backup for a planned move. It woke, acknowledged a write that the copy lacked, and gave out a lock that the copy gave out too.

**The cause.** `ServerLookout` takes 3 s of silence for death. [We had declined to shut the store](../../decisions/migration/rehearsals-say-so.md#seeing-the-servers), because a failed start of ZooKeeper must leave a way back. That called for a way back, not for an open store.

**The fix.** `Move` commits the marker by which a promotion stops a primary, with one more byte, so servers of 0.4 obey it too. An export does that before it reads, and checks after writing that its own stop still stands. `reopen` lifts it.

A planned move was harder, since in 0.4 its first command is a plain `backup`, which may as well be a timer's.

| Option | Verdict |
|---|---|
| Any backup that sees no server stops the store. | A timer that fires during an outage would keep the servers from starting. |
| It only dismisses the servers that exist, and a new one may serve. | A service manager starts the dismissed one again at once. |
| Require `backup --planned-move`. | Exact, but it breaks every script that follows the guide of 0.4. |
| **Offer that, and otherwise let the restore stop the old store.** | Chosen. The backup names its store. The restore refuses if a server has given a sign since. Otherwise it stops that store and compares its nodes with the file, since a woken server can write before it ticks. |

If the old store does not answer, the restore goes on only if the backup stopped it, or if neither a tick nor the roster listed a server. A backup of 0.4 or earlier gets a warning: to refuse it would close the only way from 0.1.

At first we took another store at that address for proof that the old one was gone. A model, testing this fix, moved between two machines that both had their store on loopback. It also found that an eviction after a plain backup was dropped, that servers of 0.3 do not obey the marker, and that a timer could replace the move's file. Each is now refused.

**The cost.** One more command before servers can run after an export. After a plain backup, one more read of the tree, or 4 s if the old store is gone. Killed servers and a store that is gone rule a planned move out.

**Tests.** `MoveTest`, and `OldStoreTest` on real processes.
