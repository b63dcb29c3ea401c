# A claim of unknown outcome left its slice unscanned

2027-01-09 · current

**Who found it.** We did, by tracing [the late seed of `EvictionTest`](bug-locks-stayed-while-most-calls-failed.md).

**How it showed.** With a fifth of all outcomes lost, a lock went 5.1 s after its timeout. We had blamed gaps between ticks. Those cost the clocks only 0.5 to 0.7 s, but the session's end was not begun until 4 s after the timeout.

**Cause.** An expirer scanned a slice only if it heard that its claim had won. One that had won unheard kept every server away for a second, its own included, and that could repeat.

**The fix.** After such an outcome, it takes the next claim that it sees for its own.

**Cost.** If that was another's, two servers scan the slice once.

**Tests.** `ExpiryClockTest.aLockGoesInTimeThoughHalfOfAllOutcomesAreLost`.
