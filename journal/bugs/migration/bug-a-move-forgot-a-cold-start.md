# A move forgot a cold start

2027-01-10 · current

**Found by** a model, testing [the rule for cold starts](../../decisions/recovery/every-cold-start-may-be-a-rollback.md) together with planned moves. No release has that rule.

**How it showed.** A lone node's disk was put back to a snapshot. Only the store was started, and its tree was moved with `backup --planned-move`. The lost history had given a lock the token 0x241a9f56b40000, and the new cluster gave out 0x3000100000.

**Cause.** The store had signed the restart, but only a server made the jump, and a copy has no signs. For the same reason a client that had seen the lost history could resume after a move or a planned promotion. A loaded session's heartbeat is newer than anything, so it only had to show a zxid below the copy's.

| Option | Verdict |
|---|---|
| Refuse to copy until a server has run, as after a loss. | Whoever starts only the store of a stopped cluster to move it would be refused. It does nothing for a client that stays away until after the move. |
| Jump to the ceiling in every move. | A move would no longer leave the numbers alone, and a FoundationDB that others use may not be skipped. |
| Make the jump in the command, and nothing else. | It is worse than nothing for sessions: every lost zxid then lies below the copy's. |
| **Make the jump in the command, and give the sessions a limit.** | Chosen. We built only this. |

**Fix.** A backup or an export first settles any sign that no server has. A session that has had no heartbeat since a sign is copied with that sign's version as its limit, in the field that a session which is moved twice already has. No format changes.

**Cost.** A copy reads each session's heartbeat. A session that has been silent from an ordinary cold start until a move is treated [like one that was moved twice](../../decisions/migration/a-move-copies-the-watch-rows.md#what-is-left).

**What a second reader found.** A model read that fix, and found three holes.

- ZooKeeper knows no limit, and cannot be given one: it refuses a client that is ahead of it, but the tokens need it to be ahead of all. So an export now treats such a session like one from a restore. It refuses until the client has come, or leaves it out with `--force`. To leave it out unasked would let an ordinary cold start expire it. A forced export used not to wait for such a session's timeout, though its client may still trust a lock. It now does.
- A session that had been imported and had not come since kept only the import's limit, which an export trusts.
- A planned promotion made no jump. It went to the ceiling, which clears nothing for a tree that is above that. It now settles the primary's signs first.

**Tests.** `MovedWatchTest.afterAColdStartOnlyAClientThatHasSeenALostHistoryExpires`, which also runs for a promotion, `MigrationTest.soIsOneThatHasBeenSilentSinceAColdStart`, and `SnapshotRollbackTest.aMoveThatComesBeforeAnyServerLetsNoZxidComeAgain`.
