# An event was lost when a request preceded the login

2027-01-05 · current

**How it showed.** node-zookeeper-client sends, after a reconnect, the requests that have waited, then its login, and then its watches. A waiter never heard that a protected lock was released.

**The cause.** The first request ended the wait for the list. The watch was presumed held and fired, the event was withheld for want of the login, and the watch was spent.

**The fix.** Such a request now waits until the list can be seen behind it, also in the backlog, and the logins ahead of the list take effect at once, as they do in ZooKeeper.
So the event still precedes the reply. If the list is later still, a withheld event does not spend a watch that has not been listed, and the list fetches it from the log.
That alone would not do: the reply moves the client's zxid past the change, and a second reconnect would lose it.

**The tests.** `LateWatchListTest.aProtectedNodesEventPrecedesTheRequestsThatPrecedeTheLogin` and `anEventThatIsWithheldBeforeALateLoginComesWithTheList`. The stock client does it in `ToursTest`.
