# A client that listens to another subtree waits behind a lost rack's events

2027-01-10 · current

**It is open, and no fix has been tried.** A model found it while [combining the limits](../../experiments/combining-the-limits.md), which has the steps.

**How it shows.** 5,000 sessions listen to a rack that is lost. The bystanders have a recursive watch elsewhere, with 170 events a second, and make seven calls a second. No session was lost, and no event was wrong. These are the slowest calls, in seconds.

| | 30 bystanders of the load | 50 stock Java clients | Bystanders with one-shot watches |
|---|---|---|---|
| A server is killed, and no rack is lost | 3.2 | 3.2 | 3.3 |
| The rack, twice | 8.8; 9.9 | 5.0; 5.3 | 3.6; 5.5 |
| The rack in an overload | 29, and rising | 5.6 | 4.3 |
| The rack, and then a server is killed, twice | 45; 52 | 48; 23 | 5.7; 17 |

**The cause,** by reading. Some sixty waiting events put a session in the `BacklogLine`, where it takes equal turns with thousands that are 60,000 behind. A reply takes a turn of its own.
A round takes a second or more, above all while the line rests, and brings the session over sixty new events. So it stays in the line, and has about one step answered in a round. A lock that it releases stays for as long.

**A fix to try.** Serve first, and without rests, those whose whole backlog fits in one slice.

**The test.** There is none yet.
