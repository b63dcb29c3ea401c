# A hidden deletion shows nothing at a reconnect

2027-01-09 · current

**The problem.** A watcher that may not read a node is not told of its deletion, but is told after a reconnect. A model reading the guides took that for a leak. [Another bug](../../bugs/watches/bug-a-login-behind-the-list-missed-an-event.md) was that such an event did not come.

**The choice.** It stays, as in ZooKeeper. The log's entry, with the deletion's zxid, is withheld. The event that comes is inferred from the missing node, and has the zxid of that look.
A list that names a node which never was gets just the same, and `exists` tells anybody as much.

**The test.** `LateWatchListTest.aListShowsNoMoreOfAHiddenDeletionThanOfANodeThatNeverWas`.
