# No backup worked after a restore with the highest --above

2027-01-05 · current

The refusal of too high an `--above` named 2^62. After a restore with that, every backup and export failed.

**Cause.** The limit on what can be loaded was also the limit of `--above`, and was applied to backups too.

**Fix.** `--above` must leave 2^60 zxids below 2^62, which is four years on FoundationDB, or else half of what is left. So a restored store can be backed up and restored again. Only loads check the limit, so a store that is past it already can be exported. Its backup warns that it cannot be restored.

**First attempt.** It always had to leave half. That refused to go on above a tree that had run on FoundationDB for ten years, which 0.2 allowed. `FoundationDbNeighbourTest` showed it, once there was a FoundationDB to run it on.

**Tests.** `ZxidTest`; `BackupAndRestoreTest.aLostStoreDoesNotReplaceItsBackupAndIsBackedUpAgainAfterTheHighestRestore`.

**Attempts to break it.** None succeeded. Three restores in a row, each with the highest `--above` that its refusal named, were served and backed up. A real ZooKeeper started from an export of the last, and took writes above its zxid.
