# Sets under a quota made a lock late on slow disks

2027-01-10 · current

**Found by** a model, [racing the early cleanups](../../experiments/racing-the-early-cleanups.md). The code from before those changes had it too.

**How it showed.** With syncs of 500 ms, a client kept setting a dead session's only ephemeral, which lay under a quota. In five runs, most with new ACLs too, it went at T + 3.0, 3.5, 4.99, 5.07 and 5.5 s. In simulation it took about T + 7 s.

**Cause.** A quota counts from the old length, so a cleanup depends on the data until it has lost two races. With such commits there is time to lose one.

**Fix.** A cleanup that takes no risks because commits are slow ignores sets after the first race that it loses to one. In six runs the lock then went at T + 3.4 to 4.96 s. The slowest also had new watches and ACLs.

**Cost.** On such disks two sets can leave a quota's bytes wrong until [the recount](../capacity/bug-a-cleanup-left-a-busy-quota-miscounted.md), where it took three.

**What stays.** A large session, or one far back in a crowd, still loses two races.

**Test.** `EarlyCleanupTest.aLockUnderAQuotaGoesInTimeOnSlowDisksThoughItIsBeingSet`.
