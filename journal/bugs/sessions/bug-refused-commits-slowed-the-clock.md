# A store that refused a third of its commits slowed the clock

2027-01-05 · replaced by [Dead clients' locks stayed while most calls failed](bug-locks-stayed-while-most-calls-failed.md)

**How it showed.** On the model store, with a third of all commits refused, a dead client's lock of 40 s went 5 to 19 s after its timeout, while other clients were served. Neither real store was made to behave so.

**The cause.** Ticks are confirmed in order, and no new one began while the oldest was failing. A refusal takes up to 500 ms to arrive, so most left a gap, of which the clock counts only 500 ms, as for an outage.

**The fix.** While most attempts succeed, new ticks go on, and one that has failed or been overtaken is sent again every 100 ms, without waiting for its outcome (`Ticker`). It has the same sample of keys, so the clock still stops for a part of the store that is out.
The lock now goes 1.6 to 3.4 s after its timeout.

**That fix expired live sessions.** Somebody who tried to break it made 48% of commits end with an unknown outcome, and 21 of 1,200 sessions of 4 s expired. A heartbeat's attempts followed one another, so a dozen could fail in a row
while hurried ticks kept the clock going. With clients that move as stock ones do, we then lost a session in every run at 33% beside syncs of 300 ms, and in every run with 60% of reads failing.
And with a third of reads failing, half of the dead clients' locks were late, by up to 9 s.

**The second fix** has three parts.

- For 5 s after a failure, a batch of heartbeats is sent again every 100 ms, like a tick (`Heartbeats`). The copies are one transaction that conflicts with itself, so only one commits.
  A batch of unknown outcome is now aborted by its own key. To clear a range had aborted every other batch and handshake of that server.
- The timekeeper's reads are hedged likewise (`HedgedReads`), so neither a tick nor a cleanup starts again at each failure.
- A store that fails over 55% of its commits, or 42% of its reads, is taken to be out. Half a second of each gap used to count, which ran the clock at half speed while no handshake got through. Now 1.5 s of the whole spell does.

These are runs of 200 s in virtual time, with sixty stock clients of 4 s, or one dead client of 40 s.

| what fails | runs that lost a live session, before | after |
|---|---|---|
| 48% of commits | 15 of 30 | 0 of 30 |
| 33% of commits, with syncs of 300 ms | 10 of 10 | 0 of 10 |
| 54 to 85% of commits | not measured | 0 of 46 |
| 40 to 90% of reads | 13 of 50 | 0 of 80 |

| what fails | the latest lock, before | after |
|---|---|---|
| 33% of reads | T + 14.5 s | T + 4.0 s, in 400 runs |
| 40% of commits | T + 9.1 s | T + 4.5 s, in 60 runs |

**What did not do.** To send a failed heartbeat again after 20 ms, or to call 42% of commits an outage, only made it rarer. To stop hedging reads at a high rate left one server out while another ran the clock, and lost a session in one run of ten.
To count a failed tick's time in full would let short outages of a part of the store add up.

**The cost.** Up to nine more attempts for each tick that fails. After a failure, up to ten copies of each batch and eight of each read, of which a loop has at most 4,000 heartbeats or 32 reads under way.
From about 45% of commits failing, more and more of the time counts as an outage, in which dead clients keep their locks too. No rate of failures makes a long run of them impossible, so the alternative is to expire the living.

**Attempts to break it.** A tester reset 3% of the servers' packets to the store, on real processes. No live session was lost, where three had been before the fix, and no lock went early. With syncs of up to 100 ms none was late.
With 200 ms, 128 of 540 were, at up to T + 8.0 s, against 67 before. With only one server's packets reset the latest went at T + 6.8 s, against 5.4. The rate of failed calls was not measured.

**Still open.** Such a store still answers clients, so those locks are late, and stay for as long as most calls fail. We had written into the guarantees that it is out. The tester pointed out that this weakened the promise, so it is a known issue again.
Also, 1.5 s of such a spell ages a session, where the guarantees allow half a second of an outage. `ExpiryClockTest.aLockGoesInTimeThoughMostCommitsFail` and `aLockGoesInTimeThoughHalfOfAllReadsFail` are expected to fail.

**The tests.** In `ExpiryClockTest`: `aStoreThatFailsAThirdOfItsCommitsIsNotOut`, `norIsOneThatFailsAThirdOfItsReads`, `theLivingOutlastAStoreThatFailsAlmostHalfOfItsCommits` and `soDoStockClientsHoweverManyCallsFail`.
