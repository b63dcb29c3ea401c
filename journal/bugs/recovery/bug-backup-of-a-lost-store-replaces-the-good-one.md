# The backup of a lost store replaced the good backup

2027-01-05 · replaced in part by [A backup replaced a newer one](bug-a-backup-replaced-a-newer-one.md)

A timer ran `backup` between the loss of a store and its restore. It succeeded with four nodes, and replaced the only good file.

**Cause.** The command renamed over the old file unseen, and ignored `cluster.await-import`.

**Fix.** A store that awaits its first load is not copied. And `Lineage` compares the new backup with the old one, which it replaces only if some old persistent node is still there and no lately changed node has gone back.
An id for each tree would have needed a new format, could not have protected older backups, and would not tell a store that was restored from an older backup. Zxids alone do not do, since a new store's soon pass a young one's.

**Cost.** The old file is read once. A store in which every persistent node was really deleted needs `--force`. A store that was restored from an older backup passes once every sampled node in which it differs has been deleted, or has overtaken its old state.

**Tests.** `LineageTest`, and `BackupAndRestoreTest.aLostStoreDoesNotReplaceItsBackup...`.
