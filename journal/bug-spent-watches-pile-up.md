# A session that reconnected often never shed its spent watches

2027-01-05 · current

**How it showed.** A lock's waiter whose connections lasted under three timeouts kept every subscription, and in the end was refused new watches.

**The cause.** A subscription went at the second round of garbage collection on one connection, and each reconnect began again.

**The fix.** A list that has ended shows which watches the client does not hold. Those go at the first round, which is due at once if there are 32 of them.

**The cost.** One commit at such a reconnect, ahead of the first request.

**The test.** `EventRetentionTest.spentWatchesGoHoweverShortTheConnections`.
