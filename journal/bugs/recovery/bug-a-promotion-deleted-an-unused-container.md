# A promotion deleted an unused container

2027-01-09 · current

**Found by** a model, testing the operator's tools.

**How it showed.** The primary had confirmed 0.5, and the standby's cluster had not. An undo had put back a container that never had a child. It went with its data 3 to 8 s after `promote` said "Nothing was lost".

**Cause.** The format of 0.4 has no first names, so `Opening` adds them to the counters. A container whose counter is above zero counts as used, and is reaped.

**Fix.** It asks `Leap` whether the counter may be raised, as every other leap does.

**Cost.** Servers of 0.4 pass over a first name, so there such a container can give out old names.

**Test.** `PromotionAndLossTest.butLeavesAContainerUnusedIfItHasHadNoChild`, which failed without the fix. No other model has tried to break it.
