# A lagging server dates a handshake late

2027-01-06 · current

**How it shows.** The promise check had one server of three lose 30% of its packets. Of 219 dead clients' locks, three went at T + 5.1 to 5.4 s. Each client had died just after sending a handshake to that server.

**Cause.** In virtual time we held up every answer from the store to one server. From 1.3 s on, a lock went at up to T + 7.0 s, which was the expiry's 1.5 s and three of those trips. At 1.1 s and under it was in time.
`PauseDetector.timeOfHandshake` leaves out a wait for the store to come back, by counting from the first tick that was sent after the handshake came. A tick takes two trips, so a lagging server may have no such tick confirmed when it decides.
After 1.5 s it takes that for an outage, and the handshake counts from then, though sessions have aged all the while. The real run was not traced, so that it had this cause is an inference.

**Still open,** and no fix has been tried. The wait for that tick could grow with the time that ticks take. But an earlier date shortens a live client's session and lease as well, and [such changes have expired the living](bug-a-handshake-behind-a-flood-kept-a-lock.md) more than once.
`HeartbeatDateTest.aClientThatDiesAfterItsHandshakeWithALaggingServerLosesItsLockInTime` is expected to fail.
