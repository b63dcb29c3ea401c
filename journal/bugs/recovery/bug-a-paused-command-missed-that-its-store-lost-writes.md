# A paused import or standby missed that its store had lost writes

2027-01-10 · current

**Found by** a model, testing the operator's tools.

**How it showed.** The store that was being filled was forced to rejoin while the command was paused. The import then verified a tree that lacked 50 routes and a lock. The standby went on over a hole, and a promotion served that.

**Cause.** A command's only sign of a loss was that the log's round went back, and the new history had overtaken the old by the time it woke. Both commands keep their progress in the store, but overwrote it without a look.

**Fix.** A load requires each stream's count of batches before the next one, and all of them before it opens the store. A standby requires that the stored position is no earlier than the last that it knew to have committed. That needs no marker, so it holds however the writes were lost.

**Cost.** 24 small reads at the end of a load.

**Tests.** `LoadTest.aLoadWhoseStoreHasLostABatchIsNotOpened` and `StandbyTest.itStopsIfItsOwnStoreHasGoneBack`.

## A paused backup

A backup keeps no progress in the store. If its start was kept and later writes were lost, it held nodes of both histories, since the change log that named them was lost too.

It now reads the markers with each fresh version, and once more at its end, and compares them as a server does (`TransferAccess.requireOneHistory`). A restart that kept all that it has read does not end it. The command also refuses to label a copy with a branch that began after it. The bases of archives and standbys are copied by the same code.

That costs one small read for each round, and for each version that grows too old. `BackupTest.oneThatWakesInAnotherHistoryFails` shows it.
