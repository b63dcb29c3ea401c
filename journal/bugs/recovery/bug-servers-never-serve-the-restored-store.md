# Servers that outlived their store neither served the restored one nor ended

2027-01-05 · current

After a store was lost, made anew and restored, its servers logged one error and answered nobody.

**Cause.** A client of the store keeps to the first store that it meets, since versions mean nothing in another. Nothing acted on that.

**Fix.** If its own store is silent and another answers at most of the seeds, a server asks that one each second whether it has been loaded, and then exits with 1 (`RestoreWatcher`). Exiting sooner would have
brought it back to serve an empty tree.

**Test.** `BackupAndRestoreTest.aServerThatOutlivesItsStoreEndsOnceTheNewOneIsRestoredAndNoSooner`.

**Attempts to break it.** None succeeded, on real processes with three store nodes. A server ran on while the new store was empty, and after a restore was killed halfway. It exited with 1 when a third store was restored,
and so did one that had been paused through all of that. By design, a server waits for good beside a new store that is never loaded.
