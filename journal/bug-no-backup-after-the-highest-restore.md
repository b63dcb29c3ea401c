# No backup worked after a restore with the highest --above

2027-01-05 · current

The refusal of too high an `--above` named 2^62. After a restore with that, every backup and export failed.

**Cause.** The limit on what can be loaded was also the limit of `--above`, and was applied to backups too.

**Fix.** `--above` may take half of what is left below 2^62, so a restored store can be backed up and restored again. Only loads check the limit, so a store that is past it already can be exported. Its backup warns that it cannot be restored.

**Test.** `BackupAndRestoreTest.aLostStoreDoesNotReplaceItsBackupAndIsBackedUpAgainAfterTheHighestRestore`.

**Attempts to break it.** None succeeded. Three restores in a row, each with the highest `--above` that its refusal named, were served and backed up. A real ZooKeeper started from an export of the last, and took writes above its zxid.
