# New ACLs kept locks on slow disks, and containers went late

2027-01-09 · current

**Who found it.** We had left [a large cleanup](../watches/bug-cleanup-goes-by-a-replaced-acl.md#still-open) and [a container](bug-a-container-is-late-on-slow-disks.md) open. The single lock showed while we measured a parent's write. All figures are from virtual time, and T is the timeout.

| late | cause | fix |
|---|---|---|
| One lock beside a stream of `setACL`: T + 8.4 s at syncs of 500 ms | It lost two races. Each costs three syncs if a fresh version waits for one, as on the built-in store. | With commits of over 450 ms, an expiry is decided up to 1.5 s before it is due. A small one holds its ACLs from then on, and so loses once at most. |
| 5,000 nodes whose own ACLs keep being set: T + 6.5 s | The first step lost once, and then the others. | If such a node's ACL has been set and time is short, the first step only ends the session, and the others hold at once. |
| A container: its grace and three commits | The reaper looked only at each claim of its slice. | On slow disks it also looks when a candidate falls due. |

**Cost.** On such disks a small expiry makes two more commits. A `setACL` waits while expiries under its node follow each other without a gap: 40 s in our run, where it took 6 s at syncs of 350 ms. Holds that let an earlier `setACL` pass answered it in 12 s, but left locks until T + 5.9 s.

**Still open.** At syncs of 500 ms, the one lost race left the lock until T + 5.5 s in one run.

**A failed attempt** at [the parent's write that starves](../requests/bug-ending-sessions-starve-a-parents-writes.md). Expiries gave way while one and a half commits were left, and not three. At syncs of 425 and 500 ms a set was answered in 7 and 16 s, but locks went at T + 5.7 and 6.0 s.
The write conflicts with each delete between its read and its commit, so the deletes must pause for a commit. With the heartbeat's commit, the slack of 1.5 s and their own, that exceeds 5 s from commits of 1.2 s on. One transaction for both would avoid it, and was not built.

**Tests.** In `CleanupDeadlineTest`: `soDoesOneLockWhileFreshVersionsAreSlowToo` and `andInTimeEvenIfACommitThenTakesASecond`. Also `ReapingTest.itDoesSoAsSoonOnSlowDisks`.
