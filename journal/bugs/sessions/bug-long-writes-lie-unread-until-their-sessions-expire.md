# Long writes to a busy server lie unread until their sessions expire

2027-01-10 · current

**It is open, and no fix has been tried.** A model found it while [combining the limits](../../experiments/combining-the-limits.md), which has the steps.

**How it shows.** 8,000 sessions with T = 10 s have a backlog of small calls, and turn to sets of 100 kB. No node fails. In two runs, 264 and 813 were told that they had expired, the first after 9 s.
Those that we looked at had a closed TCP window. Nobody expired without the backlog, or with the same bytes in sets of 60 kB.

**The cause,** by reading. Once a turn has read 1 MB, a socket that lacks over 64 kB of a frame waits in `EventLoop.waitingSockets`. That line gets 16 sockets or 1 ms in a turn, however long the turn is, and a line itself lengthens a turn by up to half a second.
So the wait has no bound. An unfinished frame is no heartbeat, and the pings lie behind it. Meanwhile the answers to older calls keep the client on its connection until its session is due.

**A fix to try.** Give that line a share in proportion to the turn, as new sockets have, and a deadline. Do not count as silence a time in which the server chose not to read.

**The test.** There is none yet.
