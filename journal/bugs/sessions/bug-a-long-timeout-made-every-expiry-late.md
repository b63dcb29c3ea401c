# A long limit on timeouts made every expiry late

2027-01-05 · current

**How it showed.** With `session.max-timeout=60000s`, which a much-copied `zoo.cfg` has, the lock of a dead client with a timeout of 4 s stayed for two minutes.
No client had to ask for a long timeout.

**The cause.** `StoreClock` kept about 2,000 observations, spaced evenly up to its horizon, and the horizon is twice that setting. So the newest were a minute apart too.

**The fix.** The spacing now depends on an observation's age, and is 150 ms for the first two minutes whatever the horizon. That leaves the sessions that really
last longer, which are promised their 5 s too. Whoever scans a slice keeps the observations that date its long sessions' heartbeats, and `ClockPublisher` saves those
every 15 s, so that they outlive the servers. One value holds 6,000, so ages are sharp for about 96,000 long sessions that are silent at once, and fade gradually beyond.

We thought of rewriting such a heartbeat now and then with the time that it has left. But each rewrite loses a commit's time, which adds up to minutes in a day.

**The cost.** A new key for each slice, written only in the format 0.3. Until that is confirmed, a session of many hours can still be late if every server has been restarted meanwhile.
A cluster whose timeouts are under two minutes reads and writes nothing more.

**The tests.** `ExpiryClockTest.aShortSessionEndsOnTimeHoweverLongOthersMayLast` and `aLongSessionEndsOnTimeThoughEveryServerHasBeenReplaced`.
