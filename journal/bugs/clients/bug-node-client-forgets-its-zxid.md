# The Node.js client forgot its last zxid at each reconnect

2027-01-05 · current

**How it showed.** At its second reconnect an idle Node.js client was sent an event for every watch, and once was told that a live leader had been
deleted. After a restore, one that had reconnected got its session back, though the backup lacked its lock.

**Cause.** The reply to `setWatches`, and a refusal that needs no store, carried zxid 0. Java, C, Go and kazoo ignore a zero. The Node.js client keeps it,
so its next handshake and its next list claimed that it had seen nothing.

**Fix.** A refusal has the zxid that the session has reached, like any reply. The reply to `setWatches` repeats the highest zxid that the client has already: that of its handshake, or of the last reply. It cannot be the store's present
one, which would tell the client that it has had the events of the list's later pieces. There is no cost, but the benchmark's check of order had to learn that this reply may repeat a zxid.

**Tests.** `ClientHabitsTest.aClientThatKeepsTheZxidOfEveryReplyGetsNoFalseEventAtItsSecondReconnect` and `aRefusalThatNeedsNoStoreHasAZxidThatFollowsTheEventsBeforeIt`.

**Attempts to break it.** A second reading found no way to.
