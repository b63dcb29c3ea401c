# Events after a reconnect waited for a ping

2027-01-05 · replaced by [Where a list of watches ends](../../decisions/watches/where-a-list-of-watches-ends.md)

**How it showed.** A client that only listened got its events up to T/3 late, if a watch that it had spent had an earlier change. The comparison with ZooKeeper was given a ping, which hid this.

**The cause.** [No silence ended a list](bug-events-out-of-order-after-short-watch-lists.md), and the store does not know which subscriptions are spent.

**The fix.** [The tally](bug-short-pieces-behind-a-request.md) does. Once the list has named as many watches as had not fired, it is over. If events were sent after the last reply, a further piece could still name their watches:
that is waited for until a ping if they have 100 characters, and otherwise for 250 ms. A server that crashes leaves no tally, so one is also written when a client with a spent watch has been idle for a second, at most every T/3.

**The cost.** That commit. Without a tally, the wait for a ping stays, since the order is worth more.

**The tests.** `WatchListTest.aClientThatOnlyListensGetsItsEventsAtOnce`, and `aSpentWatchDoesNotLetAPauseEndTheList` for the order. `WireSession` pings no more.
