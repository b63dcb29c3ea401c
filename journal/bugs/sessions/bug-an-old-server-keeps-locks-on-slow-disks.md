# A server of 0.2 keeps dead clients' locks on slow disks

2027-01-06 · current

**How it showed.** A tester of the fixes to expiry ran two new servers beside one of 0.2, with syncs of 300 ms. Of 1,260 locks 54 were late, at up to T + 14 s, and in another run one went at T + 24 s.
An earlier commit of ours had stayed within T + 5.7 s in seven runs, and 0.2 alone reached T + 9.9 s.

**The cause** is 0.2's own: [its fresh reads of a busy key group starve](../store/bug-fresh-reads-starve-on-slow-disks.md). A slice of the heartbeats is such a group. In a trace the old server's terminations read one again every 3 s, up to five times.
Meanwhile it renewed its claim, so no other server looked at that slice. The latest locks of a run were all in one or two slices. None of the twenty commits after the earlier one touches the expirer or the store's client, and we do not know why its runs were spared.

These runs had store nodes of 0.2, on a crowded machine.

| servers | late | the latest, T + |
|---|---|---|
| Two new, and one of 0.2 | 17 of 540 | 24.7 s |
| The same, with only that fix of its reads put into 0.2 | 1 of 900 | 5.4 s |
| Three new | 2 of 900 | 5.4 s |

What is left in the last two rows is [as on any slow disks](bug-queued-handshake-keeps-a-lock.md).

**Still open,** until the last server has been upgraded. It needs neither new store nodes nor a confirmation. New servers could also scan the slices that others hold, and end what is long overdue.
That has not been tried: it would have two servers end the same rack, [which has cost us before](bug-locks-were-late-when-a-server-died.md).

**The test.** `ExpiryClockTest.aLockGoesInTimeThoughAnOldServerHoldsItsSliceAndEndsNothing` is expected to fail. It stands in for the old server by renewing claims.
