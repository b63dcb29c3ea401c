# Dead clients' locks stayed while most calls failed

2027-01-09 · current

**Who found it.** We had [left it open](bug-refused-commits-slowed-the-clock.md), and then [called it capacity](../../decisions/sessions/deadlines-within-a-capacity.md).

**How it showed.** On the model store, with 60% of commits or half of all reads failing at random, clients were served and no lock ever went. The opposite held for real outages: half a second of each counted, so nine of 600 ms expired a session before its timeout T.

**Cause.** The clock stopped at those rates because a handshake made its calls one after another, and would not have got through in time. So did the polls of a tail, for which every handshake waits.

**The fix.** All that keeps a session alive or ends it is now hedged alike: ticks, heartbeats, handshakes, polls and small cleanups (`HedgedStore`). A round has as many copies as all fail only one time in four, which is nine at 85%. Only past that is the store taken to be out.
A commit is copied only if it conflicts with itself. One copy may be aborted by another whose outcome is lost, so a conflict is reported only once all have ended.

The clock now leaves an outage out whole, but for the usual wait between two ticks and the attempts that ended it. It learns that wait (`Rhythm`), so on slow disks it also no longer takes a sync of up to 1 s for a stall. That brought a cleanup with one conflict, at syncs of 850 ms, within T + 5 s.

These are the seconds after T = 40 s at which the latest of twelve locks went, in virtual time.

| failing | commits, one server | commits, three | reads, one | reads, three |
|---|---|---|---|---|
| 60% | 3.7 | 2.2 | 2.4 | 2.3 |
| 70% | 4.7 | 3.2 | 3.9 | 2.9 |
| 75% | 5.2 | 5.1 | 3.2 | 2.9 |
| 80% | 5.4 | 4.1 | 3.2 | 3.6 |

Sixty live clients of 4 s lost no session in 200 s at any of twelve settings, from 33 to 95%. Neither real store was made to fail so.

**A wrong guess.** We first kept the ticker's short average as the judge of an outage. At 80% it crossed 85% so often that locks went 40 s late.

We also counted from the last of the attempts that ended an outage. But each waiting tick first sits out its own failure, so the store had been back for a while, and three outages put a lock off by more than their length. It now counts from the first, for two usual waits at most.
After that change one seed of `EvictionTest`, with a fifth of all outcomes lost and trips of up to 100 ms, gave its waiter the lock at T + 5.1 s. Ticks are now copied at once from a rate of 10%, not 25%. That they had left gaps there is a guess: the seed was not traced.

**Not chosen.** Servers could vouch to each other for their live clients. That is a second way to keep a session, and does nothing for a client between two servers.

**Cost.** For 5 s after a failure, more copies. A dead client's lock now waits out all of each short outage, which is up to 0.4 s more for each.

**Still open.** The copies needed grow as 1 / (1 - rate), so some rate must count as an outage. Of stalls in which no call fails, only the longest is left out: to leave out all would double a timeout on a store that stalls half the time.

**Tests.** In `ExpiryClockTest`: `aLockGoesInTimeThoughMostCommitsFail`, `aLockGoesInTimeThoughHalfOfAllReadsFail`, `manyShortOutagesTakeNothingFromATimeout` and `soDoStockClientsHoweverManyCallsFail`. `andThoughNineteenInTwentyFail` is expected to fail. Also `CleanupDeadlineTest.evenOnTheSlowestDisks`.
