# Empty watch lists kept the store full

2027-01-05 · current

**How it showed.** A client with no permissions set a recursive watch on the root, and sent an empty `setWatches` now and then. Its log was never trimmed, and the store stayed full.

**The cause.** Every list put off the next round of garbage collection, without limit, so that the Go client's late list would find its subscriptions.

**The fix.** A list puts off nothing. It only spares the watches that are presumed held, and those that a waiting list names are known to be held. A list that is never ended is given four timeouts.
Events that an ACL withholds do not make the log wait, and `LogCompaction` bounds the log of a session that avoids all rounds by reconnecting.

**The test.** `EventRetentionTest.emptyListsDoNotKeepALogFromBeingTrimmed`.
