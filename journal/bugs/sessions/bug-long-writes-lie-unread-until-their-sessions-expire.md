# Long writes to a busy server lie unread until their sessions expire

2027-01-10 · current

A model found it while [combining the limits](../../experiments/combining-the-limits.md), which has the steps.

**How it shows.** 8,000 sessions with T = 10 s have a backlog of small calls, and turn to sets of 100 kB. No node fails. In two runs, 264 and 813 were told that they had expired, the first after 9 s.
Those that we looked at had a closed TCP window. Nobody expired without the backlog, or with the same bytes in sets of 60 kB.

**The cause.** Once a turn has read 1 MB, a socket that lacks over 64 kB of a frame waits in `EventLoop.waitingSockets`. That line got 16 sockets or 1 ms in a turn, however long the turn was, so the wait had no bound.
An unfinished frame is no heartbeat, and the pings lie behind it. Meanwhile the answers to older calls kept the client on its connection until its session was due.
By reading, a place in that line was also worth only one of Netty's reads. Those are tiny after many small calls, so one frame could need several rounds.

**The fix.** The line's share grows with its length and the turn's, so that a round takes about 1.5 s, with up to 512 sockets in a turn. A place in it is worth 64 kB.

| One run each | Expired | Left their connections |
|---|---|---|
| Before | 264 and 813 | 500 a second |
| Only the share | 11 | 1,403 in 30 s |
| With the 64 kB, and [the fix for the tasks' share](../capacity/bug-an-overloads-reconnects-keep-it-collapsed.md) | 0 | 0, but 1,309 were hung up on |

**The cost.** We ran only the first three phases of `bench greedy`, once for each build. Beside unfinished frames, the p99 of the honest clients' large reads in each second averaged 30 ms, where it had been 23. In the phase with no greedy client it was 39 and 33 ms, so that is about the noise.

**What is left.** By arithmetic, a frame of 1 MB needs sixteen rounds, so thousands of those at once could still outlast a timeout of 10 s. To count each piece as a sign of life would let a paused client's socket keep its locks for as long.

**The test** is `SocketLineTest`, for the share. Virtual time has no such line, and the 64 kB have no test but the run above.
