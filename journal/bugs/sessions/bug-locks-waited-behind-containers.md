# A lock waited behind the deletion of empty containers

2027-01-05 · current

**How it showed.** With 100 ms syncs and 10,000 empty containers due, as Curator's locks leave them, a dead client's one lock went at T + 11 s.

**The cause.** `NodeReaper` queued 4,096 visits in the same queue as terminations, which let 64 through for each commit.

**The fix.** Terminations have [a lane](bug-handshakes-waited-behind-writes.md). The reaper keeps the limiter's room to itself, so it does not starve either.

**The test.** `CleanupDeadlineTest.aLockDoesNotWaitForEmptyContainers`.
