# Live sessions expired because their handshakes waited behind writes

2027-01-05 · current

**How it showed.** With 100 ms syncs and a backlog of writes, a server was killed. Its clients reached the others within a second, got no answer, and tried the next.
The servers expired 105 of 105 of them, and `/ready` was green throughout.

**The cause.** All of a loop's transactions waited in one queue, for room under the `ConcurrencyLimiter`. That is made for clients' writes, and gives *less* room when commits are slow: 64
for each commit. A handshake waited behind one write of every busy session, and so did the restoring of a reconnected client's watches.

**The fix.** Work with a deadline has a `Lane`: resumptions, new sessions, resubscriptions, terminations and leftovers. No lane waits for another, or for the limiter. A lane's room is a rate
times the measured time of a commit (`CommitTime`), so it *grows* on a slow store. It falls back once commits take half a version's lifetime, since more would then only be too old.
Addresses take turns in a lane, and one may take only half of it (`LaneQueue`). `/ready` now also makes a handshake's read, and fails if a serving loop's commits have had no decision for 5 s.

Handshakes do not share transactions. Two for one session would see the same epoch, and one conflict would cost them all a commit.

**The cost.** Handshakes add to an overloaded store's work, where they used to take the place of writes.

**The tests.** `HandshakeUnderLoadTest` and `LaneQueueTest`.
