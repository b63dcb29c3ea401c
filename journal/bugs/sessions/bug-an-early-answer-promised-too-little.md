# An early answer to a resumption promised too little

2027-01-09 · current

**Who found it.** A model that listed where 0.4 promised less than 0.3.

**How it showed.** In virtual time, a session of 30 s expired within 29 s of a handshake that had been answered. Its server had died before the handshake committed.

**Cause.** [The early answer](../../decisions/sessions/an-early-answer-to-a-resumption.md) rests on the heartbeat of the client's previous attempt, and asked only that this last for two thirds of the timeout T.

**Options.** To drop the early answer would cost Curator with many addresses its session on slow disks, as in 0.3. So the heartbeat must now last for T from the arrival of the handshake, or of a login.
That alone failed four cases of `EarlyWelcomeTest` at syncs of 500 ms: a client needed up to 4.8 s to get back, where 4 are allowed. Of the 1.5 s of slack, about 0.6 are lost because a server's upper bound on an age is a sync too loose.

**The fix** therefore also lets a gated handshake's heartbeat last 750 ms longer. With 500 ms two of those cases still failed. An expirer of 0.4 does not wait for that, so a server relies on it only in the format 0.5.

**Cost.** A client that dies just after its second attempt keeps its locks 750 ms longer, which at syncs of 500 ms is still within T + 5 s in virtual time. One that pauses for over 2 s between attempts is no longer answered early.

**Tests.** `EarlyWelcomeTest.aSessionLivesForAWholeTimeoutAfterAnEarlyAnswer` and `aClientThatDiesAfterTwoAttemptsOnSlowDisksLosesItsLockInTime`. Two tests had demanded an early answer after 4 and 6 s away, which is the fault itself. The login now comes after 1.7 s, and the other must wait for its commit. The history checker again counts every answered handshake for T.
