# A stranger's abandoned sessions kept others' locks alive

2027-01-05 · current

**How it showed.** A client with no permissions opened 250,000 sessions, with timeouts that all ended at one moment. Locks that were due just after that went at T + 17 s.

**The cause.** Sessions were ended oldest first, whether they owned anything or not, and the lowest slice got every free place.

**The fix.** In the seconds before a session is due, `CleanupQueue` reads whether it has an ephemeral, 256 sessions of a slice in one trip. Owners and empty sessions then wait in separate lines, with separate
lanes, and the slices take turns. While there is a crowd of owners, the empty ones go one at a time. The answer decides only the order: a termination still reads everything afresh.

We did not put that fact in the heartbeat, which is written blindly and would need a new format. Nor did we limit new sessions, since a fleet behind one address must be able to start at once.

**The cost.** One more small read for each expiry.

**The test.** `CleanupDeadlineTest.aLockDoesNotWaitForAbandonedSessions`.
