# A closing session was not told of the deletion of its own ephemerals

2027-01-05 · current

**How it showed.** A session that watched its own ephemeral got the reply to its close, and no event. ZooKeeper sends the event first, and *event-first* promises it.

**Cause.** The session stopped listening to its feed as soon as it began to close.

**Fix.** It stops listening only for its own fence. The reply waits until the feed has reached the end of the cleanup, and follows the events up to there. They need no lease, since the session is over at its client's own request. Our first version then aborted a link that had over 512 kB of events unsent, and so lost the reply. `BadRequestTest` caught that.

**Cost.** The reply to a close waits for the feed, as every other reply does.

**Test.** `ClientHabitsTest.aClosingSessionHearsOfItsOwnEphemeralsDeletionBeforeTheReply`.

**Attempts to break it.** A second reading found no way to.
