# One slow server kept dead clients' locks

2027-01-09 · current

**Who found it.** A model that checked the promises found [the handshake](bug-a-lagging-server-dates-a-handshake-late.md), and the simulator [the cleanup](../../experiments/what-new-seeds-found-in-0.4.md#ephemerals-behind-held-reads).

**How it showed.** In virtual time, with one server of three lagging. At 1.4 s a trip, a client that died after a handshake there kept its lock until 7 s after its timeout T. At 200 ms, a session of 600 nodes went at T + 9.3 s.
We had expected cleanups to get worse with the lag. From 400 ms on they were in time, since that server lost every claim.

**Cause.** A large cleanup makes some thirty trips in a row, and a server gave its slices up only if a read took a second longer than a tick. And a handshake counted from the first tick after it, to leave out an outage, but a lagging server's ticks come late and in bunches.

**The fix.**

- A server whose reads average over 80 ms claims a slice only after all others could have. It keeps one on which it has begun, since all may be slow, and two would abort each other.
- One that has been in touch throughout, with ticks of over 1.5 s, dates a handshake by its arrival. To wait longer for the next tick still left T + 5.2 s.
- A resumption that has waited for T while sessions aged is hung up on, since any heartbeat lasts 3 s from its commit.

**Cost.** Such a server answers fewer handshakes of short sessions. They count as heartbeats, and their clients move on.

**Still open.** If the lag begins in the last second before a large session is due, its server may already have the slice: T + 6.1 s.

**Tests.** `ExpiryClockTest.soDoesOneThatAloneHasASlowLink` and `HeartbeatDateTest.aClientThatDiesAfterItsHandshakeWithALaggingServerLosesItsLockInTime`.
