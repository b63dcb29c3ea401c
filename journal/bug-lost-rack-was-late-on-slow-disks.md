# A lost rack's ephemerals outlived their deadline on slow disks

2027-01-05 · current

**How it showed.** 3,000 sessions of 20 ephemerals fell silent. With syncs of 70 to 250 ms the last went at T + 6 to 12 s. One session with 20,000 was late at 500 ms.

**The cause.** Three bounds assumed a commit of a few milliseconds. The expirer ended 24 sessions at a time for a second, the limiter for clients' writes then cut its 512 to 64, and a large cleanup made four steps at a time.

**The fix.** Terminations have [a lane](bug-handshakes-waited-behind-writes.md). `CleanupQueue` divides the sessions that wait by the commits that still fit before their deadline, so it starts 24 on a quick store
and all of them on a slow one. `EphemeralDeleter` has as many steps under way as make 50 a second. The `ReadBudget` still bounds the memory, at about 2,000 such sessions for each server and commit.

**The cost.** On a store that is slow or behind, other clients feel a lost rack more, and for a shorter time.

**What did not do.** A higher floor for the limiter was enough at 250 ms, but not at 500.

**The test.** `CleanupDeadlineTest.aLostRackGoesInTime`.
