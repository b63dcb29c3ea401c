# Backdating a heartbeat expired a live session

2027-01-05 · current

**How it showed.** It was found by reading [our first fix for late heartbeats](bug-late-heartbeat-keeps-a-lock.md), and never released. A session of 30 s expired 19.7 s after an answered request. And a client that kept reaching servers,
but gave up on each handshake, lost its session.

**Cause.** A server lowered the session's heartbeat if the epoch was its own. But that does not show whose heartbeat it is. Two handshakes that are decided at one version get the same epoch, so one of unknown outcome lowered the heartbeats
of the one that had won. And a handshake that its client gave up on writes a heartbeat with no new epoch.

**Fix.** Nobody changes a heartbeat any more. Each carries its own date.

**Tests.** `HeartbeatDateTest.aHandshakeOfUnknownOutcomeDoesNotCutShortTheConnectionThatWonInstead` and `aLateHeartbeatDoesNotUndoTheHandshakesThatItsClientGaveUpOnSince`.
