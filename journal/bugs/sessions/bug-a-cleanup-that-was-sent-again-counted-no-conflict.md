# A cleanup that was sent again counted no conflict

2027-01-11 · current

**Found by** a model that [read the change](../../experiments/racing-the-early-cleanups.md), and shown by another. No release has had it.

**How it showed.** Only in simulation, since it takes a store that is slow with just the cleanup's commits. Each of those was held up for 600 ms, while a rival set the lock under a quota, or a new client watched it.

| Rival | Held for 200 ms, so never sent again | Held for 600 ms | With the fix |
|---|---|---|---|
| Sets | Gone at T + 2.5 s | Still there at T + 30 s | T + 3.7 s |
| Watches | T + 2.2 s | T + 5.5 s | T + 3.0 s |

**Cause.** Once [a copy](bug-cleanups-waited-for-what-they-could-have-done-earlier.md) had been sent, `HedgedCommit` called every abort an unknown outcome. But it is by counting conflicts that a cleanup stops depending on sets, quotas and watches. By reading, a store's refusals for size or for room were hidden in the same way.

**Fix.** The work first hears that the outcome is unknown, for the audit log and the count of expiries. Then the abort counts like any other. To wait for every copy's outcome would be exact, but one of them may hang.

**Cost.** If a copy loses to its own twin and is answered first, that counts as a conflict, and the cleanup's further steps log their events for every watch.

**Test.** `HeldCleanupTest.aLockGoesInTimeThoughEveryAttemptIsHeldUpAndRaced`.
