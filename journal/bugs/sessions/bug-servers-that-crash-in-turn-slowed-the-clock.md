# Servers that crashed in turn slowed the clock

2027-01-05 · current

**How it showed.** Three servers each lived for 1.5 s, and one was always running. A dead client's lock outlived its timeout of 40 s by 9.9 s.

**The cause.** A new server dates the published ages from when it first sees them, which is up to 300 ms after they were written. It then published its own lower ages
ahead of the servers that knew better. So each change of servers lost some time for good.

**The fix.** A server that has just started, or has been away, defers for 600 ms, and any other publishes once the last publication is 300 ms old. That alone gave 7.3 s,
because a server sees a publication only at its next tick. So while it defers it also asks for the store's version every 5 ms. The lock now goes 1.8 s after its timeout, and 1.6 s with no crash.

**The cost.** About a hundred small reads when a server starts, or comes back from a pause. Each change of servers still loses one trip to the store, which no server can measure.

**The test.** `ExpiryClockTest.serversThatCrashInTurnLoseNoExpiryItsDeadline`.
