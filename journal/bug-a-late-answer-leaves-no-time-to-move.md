# A late answer to a ping leaves a client no time to move

2027-01-05 · current

**How it shows.** Beside every kind of greedy client, on an overloaded machine, [2 of 80 live sessions expired](third-round-checks.md). The attacked server answered a ping 4 s late, and then stalled for 5 s.

**The cause.** A server may send a frame for as long as the session has 2T/3 left. A stock client waits just that long after the last frame, and then sleeps for up to a second. So an answer at the end of a lease keeps
the client from moving while it still could.

**It is open, and no fix has been tried yet.** The one to try is to hold back a ping's answer in the last second of a lease, until a new heartbeat has renewed it.

**The test.** `AbsenceTest.aServerThatStallsTwiceLeavesItsClientTimeToMove` is expected to fail.
