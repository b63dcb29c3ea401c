# A limit held calls back unseen

2027-01-10 · current

**How it showed.** `FoundationDbTenantsTest` failed once on a crowded machine. A flooder was held to its 300 writes a second, but `signalbox_limit_delayed_total` stayed at 0. The slow log gave its waits of 400 ms the cause `client`. Commits took 17 to 30 ms.

**The cause.** A connection waits at a limit only if none of its calls is under way. A pipelining client's batch takes what the limit has, and the rest is left for later. If that batch takes longer than the limit needs to have room again, the connection never waits there, and only such a wait was counted.

**The fix.** A delay is counted when a call first finds a limit closed, whether or not others are under way. `TenantLimitsTest.aDelayIsCountedThoughEarlierCallsAreStillUnderWay` counted 0 before.

**What is left.** The slow log still blames the client. It takes the end of a wait from the same field that decides when a limited connection is hung up on, and a second time would have to be kept for each call. `SlowLogTest.aLimitIsBlamedThoughItHasRoomAgainAfterEachCommit` is expected to fail.

**Our wrong guess** was that the crowded store had kept the flooder under its limit. The servers' logs showed both flooders at exactly their share.
