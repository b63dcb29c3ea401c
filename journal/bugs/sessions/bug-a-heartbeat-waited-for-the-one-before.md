# A heartbeat that waited for the one before it kept a dead client's lock

2027-01-06 · current

**How it showed.** The promise check, on real processes with 300 to 500 ms added to syncs, found 31 of 90 locks late, by up to 0.7 s, where an earlier commit had held. We could not tell the two commits apart: on a quiet machine both
ended by T + 4.9 s. On a busy one, with 500 ms and T = 4 s, 9 of 60 clients that died after a ping kept their locks until up to T + 5.4 s.

**The cause.** A connection had one heartbeat under way at a time. A frame that came during a commit waited for it, and then counted from when its own heartbeat was sent. That made three commits in a row.

**The fix.** Heartbeats overlap (`Lease`). A batch clears a key on which each earlier batch of its leases depends, so an older date can land before a newer one, but never after it. That also removed a special date for early heartbeats.
The same runs now end by T + 4.2 to 4.7 s after a ping, and by T + 4.9 s after a handshake.

**What would not do.** To date the waiting heartbeat from its frame leaves a short lease too little time for its answer.

**The cost.** On a slow store a busy session has up to eight heartbeats under way, and so writes as many as on a quick one. A batch that is overtaken by 300 ms or more is aborted, and sent again.

**Attempts to break it.** A tester froze a server, paused one again and again, and reset its links to the store, on real processes with syncs of up to 400 ms. No live session was lost, and no lock went early. Some [were still late](bug-queued-handshake-keeps-a-lock.md).

**The tests.** `HeartbeatDateTest.aLastHeartbeatDoesNotWaitForTheOneBeforeIt` and `norDoesOneThatTheNextHasOvertaken`.
The first once failed after an unrelated change. Its two pings had random delays, so the talker's could come second, wait 20 ms for the next batch, and miss a sync. They now take equally long. With the old wait put back by hand, it still fails.
