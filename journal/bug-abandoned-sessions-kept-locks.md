# A stranger's abandoned sessions kept others' locks alive

2027-01-05 · current

**How it showed.** A client with no permissions opened 250,000 sessions, with timeouts that all ended at one moment. Locks that were due just after that went at T + 17 s.

**The cause.** Sessions were ended oldest first, whether they owned anything or not, and the lowest slice got every free place.

**The fix.** In the seconds before a session is due, `CleanupQueue` reads whether it has an ephemeral, 256 sessions of a slice in one trip. Owners and empty sessions then wait in separate lines, with separate
lanes, and the slices take turns. While there is a crowd of owners, the empty ones go one at a time. The answer decides only the order: a termination still reads everything afresh.

We did not put that fact in the heartbeat, which is written blindly and would need a new format. Nor did we limit new sessions, since a fleet behind one address must be able to start at once.

**The cost.** One more small read for each expiry.

**Attempts to break it.** A flood whose sessions each own a node still delays a lock, and that is open. In virtual time, with one server and syncs of 400 ms, a lock went at T + 3.2 s behind 8,000 of them, 4.4 s behind 12,000
and 6.4 s behind 20,000. A server ends about 4,000 a second, and nothing in the store tells a stranger's sessions from a lost rack's. Taking turns by client would need each heartbeat to name one, which is a new format, and has not been tried.

**The tests.** `CleanupDeadlineTest.aLockDoesNotWaitForAbandonedSessions`, and `evenIfEachOfThemOwnsANode`, which is expected to fail.
