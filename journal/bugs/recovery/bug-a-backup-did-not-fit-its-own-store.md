# A backup did not fit a store of the same size

2027-01-09 · replaced in part by [Versions of lost history were given out again](bug-lost-versions-came-again.md)

**Found by** a model, testing the operator's tools.

**How it showed.** A store was 78% full of small nodes. Its backup could not be restored into one of the same size, except with `--counter-margin 0`.

**The cause.** A restore raised the counter of every leaf, which gives it three more keys. [We had measured that as free](../../decisions/recovery/restoring-above-what-was-lost.md#counters), with larger nodes and in one run.

**The fix.** The restore sets one [offset](bug-names-repeated-after-a-second-restore.md) for all names instead. Only a counter that the offset would take too near 2^31 is changed, and that downwards. This also covers unused containers.
We did not go on raising the counters of real parents as well, which would skip twice the names.

**The cost.** A cversion can come again after a restore, as a data version always could. A store in the format of 0.4 still needs the room.

**Tests.** `LeapTest.anOffsetLeavesACounterAloneUnlessItWouldTakeItsNamesAcrossAnInt`, and `OldBackupTest`.
