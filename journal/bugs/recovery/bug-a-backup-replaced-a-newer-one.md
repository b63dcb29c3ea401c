# A backup replaced a newer one

2027-01-09 · current

**Found by** a model, testing the operator's tools.

**How it showed.** A weekly backup was restored, one job was queued, and the timer replaced the hourly file, which was the only copy of 100 jobs. And a backup that was paused while it wrote its file replaced a later one.

**The causes.** [Descent was guessed from samples](bug-backup-of-a-lost-store-replaces-the-good-one.md), which cannot see a missing child once the restore has raised its parent's counter. And nothing tied the rename to the file that had been compared.

**The fix.** `Ancestry` keeps the zxid at which each of its last 64 branches left its parent, and `descendsFrom` decides for backups, notes, the archiver and the standby. The list follows the bytes that 0.4 reads, so it needs no new format.
The rename happens under a short lock, and only if the file still begins as it did.

| Option | Verdict |
|---|---|
| Compare with the zxid of the last load. | It forgets the first of two restores. It remains for a store that 0.4 restored, and for a file of 0.3. |
| Drop the samples. | An old disk begins no branch. They stay as a second check. |
| Judge every file by its zxid. | An idle store's zxids rise, so a timer's backup of the old store after a planned move would block the new store's for good. Across a fork that lost nothing, the file's last change counts. |
| Hold the lock from the reading to the rename. | One paused backup would stop all later ones. |

**The cost.** After the restore of an older file, the timer fails until somebody moves the newer one away. An empty lock file stays beside each backup.

**Tests.** `AncestryTest`, `LineageTest.norIfAllThatItLacksIsInAQueueThatHasGoneOn`, `ReplacementTest`.
