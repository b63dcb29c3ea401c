# A lagging server dates a handshake late

2027-01-06 · replaced by [One slow server kept dead clients' locks](bug-one-slow-server-kept-locks.md)

**How it shows.** The promise check had one server of three lose 30% of its packets. Of 219 dead clients' locks, three went at T + 5.1 to 5.4 s. Each client had died just after sending a handshake to that server.

**Cause.** In virtual time we held up every answer from the store to one server. From 1.3 s on, a lock went at up to T + 7.0 s, which was the expiry's 1.5 s and three of those trips. At 1.1 s and under it was in time.
`PauseDetector.timeOfHandshake` leaves out a wait for the store to come back, by counting from the first tick that was sent after the handshake came. Logging showed that in the late cases the lagging server had no such tick confirmed yet when it decided.
After 1.5 s it takes that for an outage, and the handshake counts from then, though sessions have aged all the while. The real run was not traced, so that it had this cause is an inference.

**A failed attempt.** We let the wait for that tick grow by the time of the quickest recent one. That mended all but one of the late cases under a steady lag, but none where the lag had just begun, and random loss leaves some ticks quick.
It also left handshakes with a timeout of 6 s unanswered that are answered now, since an earlier date shortens a live client's lease. [Such changes have expired the living](bug-a-handshake-behind-a-flood-kept-a-lock.md), so we took it out.

**Still open.** `HeartbeatDateTest.aClientThatDiesAfterItsHandshakeWithALaggingServerLosesItsLockInTime` is expected to fail.
