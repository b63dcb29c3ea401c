# A client that listens to another subtree waits behind a lost rack's events

2027-01-10 · current

**Who found it.** A model, while [combining the limits](../../experiments/combining-the-limits.md), which has the steps.

**How it shows.** 5,000 sessions listen to a rack that is lost. The bystanders have a recursive watch elsewhere, with 170 events a second, and make seven calls a second. No session was lost, and no event was wrong. These are the slowest calls, in seconds.

| | 30 bystanders of the load | 50 stock Java clients | Bystanders with one-shot watches |
|---|---|---|---|
| A server is killed, and no rack is lost | 3.2 | 3.2 | 3.3 |
| The rack, twice | 8.8; 9.9 | 5.0; 5.3 | 3.6; 5.5 |
| The rack in an overload | 29, and rising | 5.6 | 4.3 |
| The rack, and then a server is killed, twice | 45; 52 | 48; 23 | 5.7; 17 |

**The cause,** by reading. Some sixty waiting events put a session in the `BacklogLine`, where it takes equal turns with thousands that are 60,000 behind. A reply takes a turn of its own.
A round takes a second or more, above all while the line rests, and brings the session over sixty new events. So it stays in the line, and has about one step answered in a round. A lock that it releases stays for as long.

**The fix.** The line has a second queue, which never rests, for those who have had under 256 kB since they last caught up. A session's backlog would not tell, since a crowd's replays read theirs a little at a time.
The first queue now also rests when it has just run empty, or a crowd whose links are full escapes the rests.

**The result.** [Another model](../../experiments/breaking-folds-late-logins-and-the-reserve.md) ran the last case once more, with no steal to speak of. No session was lost, and no event was wrong.

| | 30 bystanders of the load | 50 stock Java clients | Bystanders with one-shot watches |
|---|---|---|---|
| The rack | 10.1 | 4.9 | 4.3 |
| Then a server is killed | 5.5 | 5.3 | 4.8 |

So the long wait after the kill is gone, and that at the rack is as it was. With two servers and half the listeners, the older code had no long wait either: its slowest call took 12.6 s, and the new code's 13.4 s.

**What stays.** The wait at the rack ends after some 12 s, long before the crowd has caught up. In a further run, with a profile, the compilers then had more of a server's one core than its loop had: 36% against 28%. The crowd's events rose from 0.8 to 6 million a second.
The three slowest calls in the log had each waited 0.1 to 1.1 s for their events, and over 6 s behind their own session's earlier calls. By reading, the whole crowd also begins in the second queue. Servers with more cores were not tried, and nor was a further fix.

**The cost.** A crowd gets its first 2,000 events each at full speed. A bystander that needs more than that at once joins the crowd.

**The test** is `TakingTurnsTest.aListenerOfAnotherSubtreeDoesNotWaitForThatCrowdsTurns`.
