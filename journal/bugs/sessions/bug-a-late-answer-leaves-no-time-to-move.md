# A late answer to a ping left a client no time to move

2027-01-05 · current

**How it showed.** Beside every kind of greedy client, on an overloaded machine, [2 of 80 live sessions expired](../../experiments/third-round-checks.md). The attacked server answered a ping 4 s late, and then stalled for 5 s.

**Cause.** A server could send a frame for as long as the session had 2T/3 left. A stock client waits just that long after the last frame, and then sleeps for up to a second. So any frame at the end of a lease kept
the client from moving while it still could. One freeze was enough for kazoo with a busy watch, since it does not ping while events come.

**Fix.** A frame in the last second of a lease waits for the next lease. Three things keep that from hurting a sound client.

- A request within a second of a heartbeat gets none of its own, but puts off the next ping. Events would then wait for that ping. So a frame that waits draws a heartbeat for that request, dated at its arrival.
- On slow disks a short lease has no second to spare. Frames may always go for three commits' time, within the lease. That time is the quickest recent tick's. The average would not do, because the stall itself raises it.
- Nothing would release the answer to a handshake, or the last reply to a client that does not ping while it waits. Those still go until the lease ends. The reply first waits 100 ms, in which a server that has stalled reads the pings that it missed.

At first a frame drew that heartbeat however late it came. Every heartbeat lasts 3 s from its commit, so an event kept a dead client's lock that much longer, which a seed showed. It is now drawn only while it can release the frame.

**Cost.** A rare event waits for one more commit, or for up to half a second until an upgrade from 0.2 is confirmed. kazoo and Node.js get a second less of a long batch between their pauses. A pong that is over T/3 + 0.5 s late on a store
that is usually quick is not sent, and its client moves.

**Attempts to break it.** With T = 4 s and syncs of about 500 ms, eight sound writers hung up 7 times in five minutes, and never before the fix. A write that came 0.9 s after a heartbeat got none of its own, and its reply missed the shortened lease.
The heartbeat that it then drew came too late to release it, and the next ping's waited behind that one. So a lease is now renewed early enough to leave a reply 1.5 s, and none hung up.
That costs a busy session up to three heartbeats a second at T = 4 s, and nothing more from T = 6 s on. With commits of over 1.5 s such a session loses its connection now and then, as it did before.

**Tests.** `AbsenceTest.aServerThatStallsTwiceLeavesItsClientTimeToMove`; `TimeToMoveTest`.

A short lease's early renewal was at first dated from when it was sent, which kept dead clients' locks up to 0.7 s longer. It now counts from its frame, which leaves 0.3 s of that
(`HeartbeatDateTest.renewingAShortLeaseEarlyKeepsNoLockLongerOnSlowDisks`).
