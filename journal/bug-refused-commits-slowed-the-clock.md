# A store that refused a third of its commits slowed the clock

2027-01-05 · current

**How it showed.** On the model store, with a third of all commits refused, a dead client's lock of 40 s went 5 to 19 s after its timeout, while other clients were served. Neither real store was made to behave so.

**The cause.** Ticks are confirmed in order, and no new one began while the oldest was failing. A refusal takes up to 500 ms to arrive, so most left a gap, of which the clock counts only 500 ms, as for an outage.

**The fix.** While most attempts succeed, new ticks go on, and one that has failed or been overtaken is sent again every 100 ms, without waiting for its outcome (`Ticker`). It has the same sample of keys, so the clock still stops for a part of the store that is out.
The lock now goes 1.6 to 3.4 s after its timeout.

**What still counts as an outage.** A store that fails half of a server's ticks or more, since heartbeats may then not get through in time either. A tick also makes a read, so with one server a third of all reads failing comes close: the lock went after 2.5 to 8 s, where it was 23 to 39.
To count a failed tick's time in full would have been simpler, but would let short outages of a part of the store add up.

**Attempts to break it.** Sixty clients with timeouts of 4 s lost no session in 200 s, with 33%, 45% or 60% of the commits refused, in four seeds each.
With 48% of unknown outcome, 21 of 1,200 such sessions did expire, in 3 seeds of 20. None did at 33%, nor in three seeds with the hurrying switched off. **That is open.** A heartbeat's attempts follow one another, so a dozen can fail in a row while hurried ticks keep the clock going.
To send a failed heartbeat again after 20 ms, and not at the next tick, left 1 of the 21. To call 42% an outage left 6. Both only make it rarer. To hurry heartbeats too should end it, but a connection may have only one under way, and to abort the others aborts whole batches.

**The cost.** Up to nine more attempts for each tick that fails.

**The tests.** `ExpiryClockTest.aStoreThatFailsAThirdOfItsCommitsIsNotOut`. `norIsOneThatFailsAThirdOfItsReads` and `theLivingOutlastAStoreThatFailsAlmostHalfOfItsCommits` are expected to fail.
