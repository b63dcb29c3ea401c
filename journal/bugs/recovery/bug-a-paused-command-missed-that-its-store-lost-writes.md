# A paused import or standby missed that its store had lost writes

2027-01-10 · current

**Found by** a model, testing the operator's tools.

**How it showed.** The store that was being filled was forced to rejoin while the command was paused. The import then verified a tree that lacked 50 routes and a lock. The standby went on over a hole, and a promotion served that.

**Cause.** A command's only sign of a loss was that the log's round went back, and the new history had overtaken the old by the time it woke. Both commands keep their progress in the store, but overwrote it without a look.

**Fix.** A load requires each stream's count of batches before the next one, and all of them before it opens the store. A standby requires that the stored position is no earlier than the last that it knew to have committed. That needs no marker, so it holds however the writes were lost. To compare the markers of losses in every command would be one rule, and would cover a paused backup too, which this does not. It was not tried.

**Cost.** 24 small reads at the end of a load.

**Tests.** `LoadTest.aLoadWhoseStoreHasLostABatchIsNotOpened` and `StandbyTest.itStopsIfItsOwnStoreHasGoneBack`.
