# An abandoned handshake expired a live session

2027-01-06 · current

**How it showed.** The promise check held up one reconnect of a Java client for 30 s, with its list of watches, while the client was served elsewhere. When it arrived, the server gave the session up, and its lock went.

**Cause.** One of this version's fixes ends a session whose list shows that it is owed events which are no longer kept. It believed the list's zxid, even behind a [suspect handshake](bug-old-write-lands-after-a-reconnect.md).

**Fix.** It now waits until the connection is known to be the client's newest (`WriteGate.isSurelyNewest`). A ping shows that, or else half a timeout of requests. A live client has taken its session back long before.

**Cost.** A suspect that really is so far behind learns of its expiry up to T/2 later.

**Tests.** `AbandonedHandshakeTest.anOldListOfWatchesCostsALiveClientNoSession` and `butASuspectThatReallyIsSoFarBehindIsGivenUp`.
