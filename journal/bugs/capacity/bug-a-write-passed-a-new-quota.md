# A write that was sent after a new quota's reply passed its limit

2027-01-05 · current

**How it showed.** At a busy server whose answers came 5 ms late, a create went past a hard limit that had been set and acknowledged before it was sent, in 29 seeds of 30. It was not counted either.

**The cause.** A first attempt reads at the newest version that its loop knows. There the quota did not exist, and nothing conflicted with its creation.

**The fix.** An attempt whose version is not fresh now conflicts on the limits that could cover its nodes, and on any usage that it read. The key for the limits goes by a path's first name, so that a change
to a quota aborts only writes under the same child of the root. A retry is fresh and depends on neither, so nobody can starve writers by changing quotas.

**The cost.** One more key in the conflicts of most writes. While servers of 0.2 still run, a quota that is set through one of them behaves as before.

**The test.** `QuotaTest.aNewLimitHoldsForAWriteAtABusyServerThatHasNotHeardOfIt`.
