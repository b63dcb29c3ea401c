# Restoring above what was lost

2027-01-08 · replaced in part by [A backup did not fit a store of the same size](../../bugs/recovery/bug-a-backup-did-not-fit-its-own-store.md)

## Problem

On real processes of 0.3, a lock had the czxid `0x28800240000`, and after a plain restore its next holder had `0x1fe00240000`. Even with `--above`, `t-0000000005` was given out again after `t-0000000104`.
Both break fencing, at every restore after a disaster.

## Zxids

[A ceiling that all backups of a tree share](one-ceiling-for-all-restores.md) has replaced the hour of slack that is described here.

FoundationDB's rise by 2^13 a million times a second, which is 7.1 × 10^14 a day. The built-in store's rise by 2^33 in 1.25 s, or 5.9 × 10^14 a day. `Leap` skips 2^50 (1.1 × 10^15) for each day of the backup's age, plus an hour.
The rate is that of neither the source nor the target, so a later restore of the same file overtakes whatever served after an earlier one. Sessions are still judged by the backup's own zxid.

| Option | Verdict |
|---|---|
| A day of slack in place of an hour. | Each restore in a lineage adds its slack, and an older backup knows nothing of that. The spare 37% of the rate makes up for an hour once the backup is 2.7 hours old, but for a day only after 2.7 days. |
| A floor that depends only on the date. | It is right for any lineage, but spends the 2^62 zxids in 11 years even if nothing is ever restored. |
| The file's own time of change. | A copy makes it younger, which is the unsafe side. |
| `--above` in place of the estimate. | A number from an old runbook would go below an earlier restore. So the higher counts. |

A backup had no date. A longer header would have kept 0.3 from restoring a file that was taken during an upgrade, which is just when it may have to. But 0.3 decodes an item from the start of its block and ignores the rest,
so the note follows the first item.

On real processes, a backup by 0.3 restored here above its lost zxids and names, and 0.3 restored a backup with a note.

## Counters

No margin is a proof. At 150,000 creates a second one parent passes 2^31 in four hours, and recipes parse the suffix as an int. We take a million, and 1,000 for each second: a parent that keeps up more passes 2^31 in 25 days by itself.
A fixed margin would give the same names after two restores of one file. No counter gives up over a quarter of its room, since one that was raised to just under 2^31 would cross it with the next create, and at half its cversion, which is twice the counter, would overflow.
A hard cap gave the same names twice from a file over six days old, so the step now [bends there, and nears a third](../../experiments/testing-the-operators-commands.md).

| Which nodes | Verdict |
|---|---|
| Those with numbered children. | A lock's or a queue's parent is empty most of the time. |
| Those that have ever had a child. | It costs nothing, but misses a queue that was made before the backup and first used after it. |
| **All that can have children.** | Chosen. Each leaf gets three small keys. We feared that these would add a third to the store. With 50,000 leaves of 250 bytes, `signalbox_store_data_bytes` was 28.14 MB without them and 28.20 MB with them, and the load's log 18.9 and 20.3 MB. That is one run each, and not on FoundationDB. |
| One offset for the whole store, added when a name is made. | It needs no keys, leaves each Stat alone, and could cover parents that were created after the backup. But every create would read it, servers of 0.3 would ignore it, and backups and exports would have to carry it. Not built. |

A parent that was created after the backup is not in it, so its count starts again, as it does after any delete. An unused container is left alone, because a counter that says it has had a child gets it reaped. The command says both.

## Knowing a planned move

| Option | Verdict |
|---|---|
| The backup saw no server, so it is a move. | Stop, back up, upgrade, serve, restore is the commonest disaster of all, and its file looks the same. |
| `backup --final` shuts the old store for good. | That proves the first restore, but not a second one of the same file, after the new store has served and been lost. |
| Ask the old store whether it has moved on. | It is often gone by then, and the second restore fails in the same way. |
| **The operator says so, and the backup must not contradict it.** | Chosen. No file can know what happened after it was written. To forget `--planned-move` costs only a jump in the numbers. |

**Tests.** `LeapTest`, `RecoveryTest`, `BackupAndRestoreTest.noZxidAndNoNameComesAgainThoughOneFileIsRestoredTwice`, `ExportTest.afterADisasterZooKeeperGoesOnAboveTheLostZxidsAndWithoutTheirSessions`.
