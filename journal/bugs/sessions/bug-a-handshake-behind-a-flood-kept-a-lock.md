# A handshake that waited behind a flood of sockets kept a dead client's lock

2027-01-06 · current

**How it showed.** The promise check ran `bench greedy` beside clients that took locks and died. In each of three runs one lock went 6.3 to 7.8 s after its timeout, where 5 s are promised. Its owner had died after a handshake that the attacked server had left unanswered.

**Cause.** A handshake counts as a heartbeat, and was dated when its loop read it. A loop [takes in few new sockets in a turn](../capacity/bug-greedy-clients-together-filled-the-heap.md), so behind thousands that was seconds after it came. The loop was in touch with the store all the while, so `PauseDetector` saw nothing amiss.

**Fix.** Until a connection has its session, a frame is dated from when the kernel last got data on its socket (`Link.silentNanos`, from `TCP_INFO`). That is never before the frame came, so no session ends early. The time of accepting would not do: a client may connect long before it sends anything.

A handshake whose client has hung up still counts as a heartbeat, or a flood at every server would expire live clients that give each a second. If it has waited, it now carries its date, or that of the heartbeat which it replaces if that is later.

**Attempts to break it.** At first such a handshake gave way to any heartbeat that had been committed since it came. That was mostly its own client's earlier handshake, with an older date, and a tester saw 15 of 15 live clients with timeouts of 4 and 6 s expire behind waits of 3 to 5 s.
We then let each count from as late as a dead client's deadline allows. That saved most, but stock Java clients with 10 s still expired behind waits of 8 to 10 s, which they had outlived before the fix.
So the fix is partly undone: only what a live client can spare is taken off for the wait (`SessionAttach.date`). That is T/2 - 3 s, and T/3 at most. A plain T/3 still lost most clients with 6 s.
Now no stock client expired behind waits of 5.5 s. Behind 7.5 s most with 6 s did, as before the fix. Of those with 10 s, 3 of 16 did in a run whose waits reached 9.6 s, and none in another.

**Still open.** Both have tests that are expected to fail.

- A dead client whose handshake has waited for about 2.5 s more than that keeps its lock too long, by the excess. Until its next handshake has been read, a live client looks just the same, and to expire that is worse.
- A dead client that sent over 64 kB behind its handshake kept its lock until T + 7 s. Its kernel sends the rest when the server first reads, which is what a live client does that sends its next request then.

**Cost.** One system call for each new connection. Only Linux tells the time, so on other systems a handshake is still dated when it is read.

**Tests.** `SocketFloodTest`, and `NettyNetworkTest.aLinkTellsHowLongItsFrameHasWaitedToBeRead`.
