# A late heartbeat kept a dead client's lock

2027-01-05 · current

**How it showed.** A heartbeat that was held up for 4.5 s on its way to the store kept a dead client's lock until T + 6.1 s. A pause of 1.8 s and then a cut of 1.8 s gave T + 5.3 s.

**Cause.** A heartbeat counted from its commit. And a frame was dated by when it was read, unless the server had been away for two seconds at a stretch.

**Options.** An old heartbeat cannot be made to abort, because on a slow store they all are old. We first corrected it afterwards, in a second transaction. That died with its server, and [expired live sessions](bug-backdating-expired-a-live-session.md).

**Fix.** From format 0.3 on a heartbeat carries its date (`HeartbeatDate`): the version of its server's last tick, and how long after that tick it was sent. The lease has always counted from that time, so nobody expires early.
Heartbeats are written blind, so an old one could replace a newer one. There are three ways, and each is closed.

- It is an earlier connection's. The date names its epoch, and counts only while that is the session's.
- It is the same connection's, after an unknown outcome. The loop's next batch aborts it.
- The newer one is a handshake that its client gave up on, which was promised nothing. Every heartbeat lasts 3 s from its commit, in which that client tries again.

`PauseDetector` now also dates a frame from the start of any gap of over 0.5 s in which it may have waited.

At first a long session could still lose its date. A new server judged by rough ages that the heartbeat had not been late, and dropped the date's sharp age: T + 6.2 s.
It now reads the slice's published ages first (`ExpiryClockTest.soDoesOneWhoseLastHeartbeatWasHeldUp`).

**Cost.** 20 bytes more in each heartbeat, and one more conflict key in each batch. Until an upgrade from 0.2 is confirmed the bug remains.

**Still open.** In the first of those ways the heartbeat counts from its commit, so a client that moves and dies while it is held up keeps its lock too long.
`HeartbeatDateTest.soDoesOneThatLandsAfterItsClientHasMovedAndDied` is expected to fail. Left to try: the old server could abort a long overdue batch when it sees the fence.

**Tests.** `AbsenceTest.aHeartbeatThatIsHeldUpWhileItsServerGoesOnCountsFromWhenItWasSent` and `aShortPauseAndAShortCutDoNotAddUp`; `evenIfThatServerThenDies`; `HeartbeatDateTest`.
