# A session that reconnected often never shed its spent watches

2027-01-05 · current

**How it showed.** A lock's waiter whose connections lasted under three timeouts kept every subscription, and in the end was refused new watches.

**The cause.** A subscription went at the second round of garbage collection on one connection, and each reconnect began again.

**The fix.** A list that has ended shows which watches the client does not hold. Those go at the first round, which is due at once if there are 32 of them.

**The cost.** One commit at such a reconnect, ahead of the first request.

**What is left.** Go and Node.js send no list if they hold no watch, which [the tally](bug-short-pieces-behind-a-request.md) of their last connection shows. If a crash has left none, only their first ping does. To guess sooner could drop a watch whose list is late, and lose its event.
So a client that then never lists and never stays for T/3 sheds nothing. `spentWatchesGoEvenIfGoNeverStaysUntilItsFirstPingAfterACrash` is expected to fail.

**The test.** `EventRetentionTest.spentWatchesGoHoweverShortTheConnections` and the one after it.
