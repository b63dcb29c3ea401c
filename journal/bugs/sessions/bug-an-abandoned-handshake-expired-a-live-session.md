# An abandoned handshake expired a live session

2027-01-06 · current

**How it showed.** The promise check held up one reconnect of a Java client for 30 s, with its list of watches, while the client was served elsewhere. When it arrived, the server gave the session up, and its lock went.

**Cause.** One of this version's fixes ends a session whose list shows that it is owed events which are no longer kept. It believed the list's zxid, even behind a [suspect handshake](bug-old-write-lands-after-a-reconnect.md).

**Fix.** It now waits until the connection is known to be the client's newest (`WriteGate.isSurelyNewest`). A ping shows that, or else requests for as long as a session lasts, by when a live client has taken it back. A busy client gets answers to pings meanwhile, so that it stays.

**Attempts to break it.** Half a timeout of requests was enough at first. A tester let the old ones trickle in, while the real client took longer than that to come back.

**Cost.** A suspect that really is so far behind learns of its expiry up to a timeout later.

**Tests.** `AbandonedHandshakeTest.anOldListOfWatchesCostsALiveClientNoSession` and `butASuspectThatReallyIsSoFarBehindIsGivenUp`.
