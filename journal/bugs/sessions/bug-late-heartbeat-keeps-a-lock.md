# A late heartbeat kept a dead client's lock

2027-01-05 · current

**How it showed.** A heartbeat that was held up for 4.5 s on its way to the store kept a dead client's lock until T + 6.1 s. A pause of 1.8 s and then a cut of 1.8 s gave T + 5.3 s.

**Cause.** A heartbeat counted from its commit. And a frame was dated by when it was read, unless the server had been away for two seconds at a stretch.

**Options.** An old heartbeat cannot be made to abort, because on a slow store they all are old. We first corrected it afterwards, in a second transaction. That died with its server, and [expired live sessions](bug-backdating-expired-a-live-session.md).

**Fix.** From format 0.3 on a heartbeat carries its date (`HeartbeatDate`): the version of its server's last tick, and how long after that tick it was sent. The lease has always counted from that time, so nobody expires early.
Heartbeats are written blind, so an old one could replace a newer one. There are three ways, and each is closed.

- It is an earlier connection's. A resumed connection has a row of its own, and the session lives as long as any of its rows says.
- It is the same connection's. The next batch aborts it, unless it has committed first.
- The newer one is a handshake that its client gave up on, which was promised nothing. Every heartbeat lasts 3 s from its commit, in which that client tries again.

`PauseDetector` now also dates a frame from the start of any gap of over 0.5 s in which it may have waited.

At first a long session could still lose its date. A new server judged by rough ages that the heartbeat had not been late, and dropped the date's sharp age: T + 6.2 s.
It now reads the slice's published ages first (`ExpiryClockTest.soDoesOneWhoseLastHeartbeatWasHeldUp`).

**Cost.** 20 bytes more in each heartbeat, and one more conflict key in each batch. Until an upgrade from 0.2 is confirmed the bug remains.

**A second attempt.** At first all connections shared one row, and an earlier one's heartbeat counted from its commit, since it might have replaced any newer one. So a client that moved and died meanwhile kept its lock until T + 6.1 s.
The old server cannot be relied on to abort such a batch: what holds up the batch holds up the abort. Nor may the new server, or any client could abort others' heartbeats by moving.
With a row for each resumed connection nothing is replaced. Its first heartbeat removes the earlier rows, and a handshake removes those before the last, so a session has one row, and for a moment three.
All that is done key by key, since a cleared range would conflict with every expiry in its slice. A row that lands after its session's end falls due like any other. It costs 8 bytes in each such key.
That held through 400 random runs of quick moves, with heartbeats and handshakes held up for seconds, slow disks, and in half of them a raise of the format. No lock went early or late, and no row stayed behind.

**Tests.** `AbsenceTest.aHeartbeatThatIsHeldUpWhileItsServerGoesOnCountsFromWhenItWasSent` and `aShortPauseAndAShortCutDoNotAddUp`; `evenIfThatServerThenDies`; `HeartbeatDateTest`.
