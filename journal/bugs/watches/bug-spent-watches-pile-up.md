# A session that reconnected often never shed its spent watches

2027-01-06 · current

**How it showed.** A lock's waiter whose connections lasted under three timeouts kept every subscription, and in the end was refused new watches.

**The cause.** A subscription went at the second round of garbage collection on one connection, and each reconnect began again.

**The fix.** A list that has ended shows which watches the client does not hold. Those go at the first round, which is due at once if there are 32 of them.

**The cost.** One commit at such a reconnect, ahead of the first request.

A tester of the watch fixes found that it was one for each 400 watches, so that kazoo with 80,000 waited 40 s on slow disks. Those commits now take turns with the client's requests,
unless a request needs their room (`ShortConnectionsTest.aRequestDoesNotWaitUntilAllOldWatchesHaveGone`).

Go and Node.js send no list if they hold no watch, which [the tally](bug-short-pieces-behind-a-request.md) of their last connection shows. If a crash had left none, only their first ping did, so a client that never stayed for T/3 shed nothing more.
A tally now names the watches that may be held, and is left even if the list has not ended. The next connection drops the others without waiting for the list. Only those from before the crash stay in doubt, and they do not grow.

**The test.** `ShortConnectionsTest.spentWatchesGoHoweverShortTheConnections` and the one after it.
