# Closed sessions piled up faster than their watches were removed

2027-01-05 · current

**How it showed.** With 70 ms syncs, 100 clients a second each set 40 watches and closed. The store held 555 such sessions after 10 s, and 1,858 after 40 s.

**The cause.** A server ran four `WatchRemoval`s at a time, and none while it had any session to end.

**The fix.** They are a line of the `CleanupQueue`, which starts as many as will clear its backlog in two seconds. They give way only to a crowd of sessions that own nodes, and even then one goes on. They now
also count against the `ReadBudget`.

**Attempts to break it.** It held with syncs of 500 ms, and with watches on paths of 2 kB. But a crowd of owners need never end: beside 300 deaths a second, with syncs of 70 ms, the closed sessions piled up at 73 a second again.
They and the empty sessions now give way for at most 5 s in ten, which is all that a rack needs.

**The tests.** `CleanupDeadlineTest.closedSessionsGoAsFastAsTheyCome` and `evenIfOwnersNeverStopDying`.
