# A stranger's abandoned sessions kept others' locks alive

2027-01-05 · current

**How it showed.** A client with no permissions opened 250,000 sessions, with timeouts that all ended at one moment. Locks that were due just after that went at T + 17 s.

**The cause.** Sessions were ended oldest first, whether they owned anything or not, and the lowest slice got every free place.

**The fix.** In the seconds before a session is due, `CleanupQueue` reads whether it has an ephemeral, 256 sessions of a slice in one trip. Owners and empty sessions then wait in separate lines, with separate
lanes, and the slices take turns. While there is a crowd of owners, the empty ones go one at a time. The answer decides only the order: a termination still reads everything afresh.

We did not put that fact in the heartbeat, which is written blindly and would need a new format. Nor did we limit new sessions, since a fleet behind one address must be able to start at once.

**The cost.** One more small read for each expiry.

**Attempts to break it.** A flood whose sessions each own a node still delayed a lock. In virtual time, with one server and syncs of 400 ms, a lock went at T + 3.2 s behind 8,000 of them, 4.4 s behind 12,000
and 6.4 s behind 20,000. A server ends about 4,000 a second, and nothing in the store told a stranger's sessions from a lost rack's.

**The second fix.** A session's state now has a hash of the host that it last came from. Owners that are overdue take turns by that, then by the top directory of their first node, and then by its parent (`FairQueue`).
That was not enough against sessions with large nodes, of which thousands had a place and then waited for the `ReadBudget`. There, those from the least crowded groups now go first.
So a flood delays a lock from another host by one turn, wherever its nodes lie, and a lock from the same host too unless it mingles with it. No session is refused, and a lone rack still has all the room.
To put first the locks that somebody waits on would not do, since a stranger can watch its own nodes. A flood from thousands of hosts cannot be told from a lost data centre, and goes in the order in which it is due.

It costs four bytes a session, in the format 0.3, and one more read for each owner that expires. Until that format is confirmed, only the paths count.

**Why the rest cannot be fixed.** Swap a lock's holder with any session of a flood from its own host, in its own directory, and the server sees the same run. So it would have to end them all in time, and each commit
has room for only what the `ReadBudget` can hold. In the test, with 4 MB and nodes of 10 kB, that is 65 sessions, and 3,000 take 46 commits of a second in a row. More memory only calls for a larger flood.

**Not traced.** In five more runs of the first flood, with five nodes on two to four busy cores, 119 locks of 120 went by T + 3 s. One went at T + 6.8 s, behind 296,000 empty sessions, and no node logged anything.
In an earlier run on four cores a server stopped accepting connections during the flood. Its log was lost, and that has not happened again.

**The tests.** `CleanupDeadlineTest.aLockDoesNotWaitForAbandonedSessions`, `evenIfEachOfThemOwnsANode` and `evenIfAStrangerPutsThoseBesideTheLocks`. `evenIfThatStrangerIsOnTheHoldersHost` is expected to fail.
