# A stalled client was taken to have no list of watches

2027-01-06 · replaced by [Where a list of watches ends](../../decisions/watches/where-a-list-of-watches-ends.md)

`StoreCrashTest` and `FiveCopiesChaosTest` found this, in one run on a crowded machine. A client like Go, with T = 4 s, had replies ahead of its persistent watches' events.

**Cause,** as far as the history shows it. It saw its welcome 1.6 s after its handshake, sent some requests, and its list 0.6 s later. A client that has talked for a third of its timeout without a ping or a list is taken to have none, a sixth later. That third was counted from when the server made the welcome, so the stall passed for talk.

**Fix.** It counts from the client's first frame after the welcome (`SetWatchesHandler`). Nobody has attacked this, and it came after the last check of the promises.

**Test.** `LateWatchListTest.aStallBeforeItsFirstRequestDoesNotShowThatItHasNoList`.
