# A store that refused a third of its commits slowed the clock

2027-01-05 · current

**How it showed.** On the model store, with a third of all commits refused, a dead client's lock of 40 s went 5 to 19 s after its timeout, while other clients were served. Neither real store was made to behave so.

**The cause.** Ticks are confirmed in order, and no new one began while the oldest was failing. A refusal takes up to 500 ms to arrive, so most left a gap, of which the clock counts only 500 ms, as for an outage.

**The fix.** While most attempts succeed, new ticks go on, and one that has failed or been overtaken is sent again every 100 ms, without waiting for its outcome (`Ticker`). It has the same sample of keys, so the clock still stops for a part of the store that is out.
The lock now goes 1.6 to 3.4 s after its timeout.

**What still counts as an outage.** A store that fails half of a server's ticks or more, since heartbeats may then not get through in time either. A tick also makes a read, so with one server a third of all reads failing comes close: the lock went after 2.5 to 8 s, where it was 23 to 39.
To count a failed tick's time in full would have been simpler, but would let short outages of a part of the store add up.

**Attempts to break it.** Sixty clients with timeouts of 4 s lost no session in 200 s, with 33%, 45% or 60% of the commits refused, in four seeds each.

**The cost.** Up to nine more attempts for each tick that fails.

**The test.** `ExpiryClockTest.aStoreThatFailsAThirdOfItsCommitsIsNotOut`.
