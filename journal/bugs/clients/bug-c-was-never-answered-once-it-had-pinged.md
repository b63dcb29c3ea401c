# C 3.4 was never answered once it had pinged

2027-01-10 · current

**Found by** the [test of every small case](../../decisions/watches/resuming-as-a-state-machine.md), in six of its 238 runs.

**How it showed.** A client like the C library of 3.4 came back after its server's crash, with no watch and so no list. It was idle for a third of its timeout, and pinged. Then the node of a spent watch changed, and the client's next call was never answered.

**The cause.** Such a call waits for a list that may be late, or for two pings. C never pings while it waits, so a client with its xids was answered after T/3, but only if it had not pinged on this connection. One ping was taken to show Go, whose xids can grow as large.
It shows no such thing: C pings too when it is idle.

**The fix.** The T/3 now counts from the last ping. Go pings that often even while it waits, so it is waited for as before. A Go client with over 2^30 calls that stalls between two pings may get a spent watch's event again, as it already could before its first.

**The test.** `LateWatchListTest.itIsAnsweredTooIfItHasPingedOnceWhileIdle`. We did not run the real library of 3.4.
