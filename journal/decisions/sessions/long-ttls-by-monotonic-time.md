# Long TTLs by monotonic time

2027-01-08 · current

**The problem.** [The last round](../../bugs/sessions/bug-fast-wall-clock-ends-a-long-ttl.md) left a TTL of over two minutes with two faults. It ran by the sessions' clock, so it was late by every outage, and by a third on a slow and uneven store.
And a loaded node was dated by the new servers' wall clocks, so it went early if most of those were ahead just then, which loses data.

**The first wrong guess** was that a safe clock has to be the sessions' one. That leaves out every wait for the store because a client cannot send a heartbeat then. A TTL promises only that its time has really passed,
and a server's monotonic clock between two commits is as sure a bound on that. The store time now advances by it (`LongClock`). Only time in which no server ran is left out.

**The second** was that a loaded node needs the present time. Its age when its source stopped is enough, and both ends of that come from the source's own clocks.

| A loaded node's age | Verdict |
|---|---|
| By the new wall clocks, noted at the load | As it was: exact with good clocks, and early by their error with bad ones. It took a vote among servers and a filter for jumps. |
| Zero at the load | Never early, but every node gets its whole time again. |
| The source's greatest `mtime`, less its own | One node that a wrong clock once set would age all the others. |
| **The source's last time, less its `mtime`** | Chosen. That time is the `mtime` of the set with the highest zxid, or a backup's date. |

The wall clocks must still have passed `mtime` + TTL. So to end a node early, the old service's clocks must have been wrong. The loader writes the source's time in the commit that ends the load, under a key that 0.3 ignores.
`SteadyWallClock` and the vote are gone. A note that 0.3 has already made is still read, so an upgrade changes no node's end.

**What failed at first.** After an outage of four minutes that began 5 s after a set, the node was still late. The reaper came before the first reading after the outage, could not date the set, and came back only at its end,
when the store clock had thinned out the versions around it. It now comes back after the next reading. Each reading also keeps the earlier dates of the one before.

A loaded node has [since been given its whole time](../../bugs/recovery/bug-a-loaded-ttl-node-went-early.md), so what this says of a source's time no longer holds.

**The price.**

- The time from the source's last write, or a backup's date, until a server runs on the load does not count. On a quiet tree an imported node can so get up to its whole time again.
- So does one that was last set under 0.2, if 0.3 never ran on its store.
- An outage of the store now counts, as in ZooKeeper and in 0.2. A node whose time ends during one goes as soon as the store is back. A TTL of up to two minutes still waits.

**Tests.** `InheritedTtlTest`. Five of its six tests that were expected to fail now pass. The sixth states that a load in the format of 0.2 counts from a child's delete.
