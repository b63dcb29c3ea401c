# A changing quota made a lock late on slow disks

2027-01-11 · current

**Found by** a model, [racing cleanups again](../../experiments/moving-sessions-that-are-away.md).

**How it showed.** With syncs of 500 ms, a client kept changing the quota over four dead sessions' locks, while others set those. On real processes the last lock went at T + 5.5, 6.0, 6.5 and 6.5 s. With the quota left alone it went by T + 4.4 s in four rounds. In simulation the changes alone made it T + 7 s.

**Cause.** It is that of [the sets](bug-sets-under-a-quota-made-a-lock-late.md). A cleanup depends on the quotas until it has lost two races, and with such commits there is time to lose one.

**Fix.** A cleanup that takes no risks because commits are slow ignores both sets and quotas, once it has seen either change since it was first decided. In nine rounds the last lock then went at T + 3.4 to 4.5 s.

| What failed | Last lock gone |
|---|---|
| To ignore quotas after the first conflict. The cleanup is decided twice before it is sent, and can know sooner. | T + 5.3 s in simulation |
| To ignore each kind only after a change of that kind | T + 6.0 s in one of nine rounds. It had probably lost once to each. |

**Cost.** On such disks, a quota that is made just then can count a deleted lock until its next recount. That took up to 8 s.

**What stays.** A large session, or one far back in a crowd, still loses two races. And one lost race leaves little to spare: a tenth round, with 20 sessions, new watches and no idle core, ended at T + 5.01 s. We did not trace it.

**Test.** `EarlyCleanupTest.soDoesOneWhoseQuotaIsBeingSet`. Only the real rounds show the second row.
