# Several C clients lost their batches together

2027-01-06 · replaced by [A served call is a heartbeat](../../decisions/sessions/a-served-call-is-a-heartbeat.md)

**How it showed.** A tester of the stock clients had twelve C clients with T = 10 s send 25,000 asynchronous calls each, half of them sets, with clients, server and store on three cores.
With no fault, four to ten of them were hung up on after 5 s. They kept their sessions. ZooKeeper answers them all.

**Cause.** Each needs [a probe of 40 MB](bug-c-client-hangs-during-a-batch.md) in every lease. In a trace the first four took over 1.5 s and failed, and the last had no turn before their leases lapsed. A profile and trials showed why.

- The C library looks up its servers' addresses for every frame that it reads, and a probe had 1,280 frames. The clients took four times as much processor time as the server's loop.
- A probe left in 160 parts, each of which waited behind the loop's other work.
- A client may have thousands of replies to read before the padding. One failure was final.
- All began at the last moment, and a free place went to whoever happened to look next.

**Fix.** Only a lock needs the proof. If none of a silent client's waiting calls could create an ephemeral (`FrameScan`), and a fresh read finds that its session owns none, the server pings for it until those calls are answered.
Any new frame ends that. It takes no padding, so there is no limit to the number of such clients.

For the others a probe is 80 frames in 20 parts, and one that fails is tried again while the lease lasts. `ProbeQueue` gives turns to the earliest due, and begins sooner the more of them wait.
While writers wait for room, the calls of the clients in the queue wait too, which frees the cores for the probes.

| C clients on one server, three cores in all | before | after |
|---|---|---|
| 12 with an ephemeral each, T = 10 s | 2 to 8 | 12 |
| 24 with an ephemeral each, T = 10 s | | 24 |
| 40 with none, T = 4 s | | 40 |
| 3 with an ephemeral each, T = 4 s | | 3 |
| 4 of those, beside the removal of 150,000 watches | | 3 |
| 12 of those | | 0 |

**Failed attempts.** The queue with a shared buffer for padding served 8 of 12. Larger frames alone served 6, and larger parts alone 4. Both together served all on a quiet server, but 3 while it removed the watches of an earlier run. That took the waiting of calls.

**A tester of the fix** paused 42 stock clients, most of which owned a lock or took one in their batch (by create, create2, a sequential create or a multi). The last lock went at T + 1.6 s, and at T + 1.7 s when a session that the server
had pinged for was resumed elsewhere. Beside 20 to 30 paused holders with T = 40 s, a healthy one lost its batch in one run of five, and before the fix in both of two. The tester also found two new bugs.

- **A store stall of 1.5 s disconnected 359 to 434 of 500 holders** that had only four calls each. All joined the queue after 1.1 s, which made it a crowd, so their calls waited, and they could not leave it by finishing.
  Now a client joins early, and its calls wait, only if they would not be answered in time for it to ping (`BatchPace`). A stall does not count towards that. None of the 500 is disconnected, and 14 MB are sent in place of 4 GB.
  The twelve batches above still end whole. On a crowded machine 15 to 24 of 24 did, and 18 to 22 without this change.
- **A suspect connection with no ephemeral, whose events were gone, got only pongs for ever.** Its session is given up only once the connection is known to be the newest, and the server's own pings do not show that. Now it is probed, as for a write. It is hung up on even if that fails.

**Cost.** A read of one key for each silence of over 1.1 s, and a link that is being probed holds up to 2 MB. In a crowd a holder is probed up to every 1.2 s, and its calls wait meanwhile: the twelve batches take 8 to 13 s.
A link that is too slow gets padding until its lease ends, and not only for 1.5 s. A paused C client with no ephemeral keeps its session until its batch has been served, as in ZooKeeper.

**Still open.** Holders of ephemerals lose their connections if there are more than a loop can probe in a lease, of T/3 + 1.5 s, or if one is [further behind with its replies](bug-a-lone-c-client-lost-its-batch.md) than that. They keep their sessions and locks.
Some such limit is inherent. A reply makes a client trust its lock for 2T/3, and a paused one must lose it by T + 5 s, so each reply needs proof that the client ran in the last T/3 + 5 s.
Until more has been sent than its sockets can hold, a run in which it reads and a run in which it is paused look the same. So every holder costs that many bytes in that time, and some number of them exceeds any server. A faster probe would only move the limit.
`SilentCrowdTest.soDoMoreOfThemThanCanBeProbedInALease` is expected to fail.

**Tests.** `SilentCrowdTest`, with `holdersWhoseCallsMeetAStallNeedNoPadding` for the stall, and `AbandonedHandshakeTest.soIsASilentCClientWithNoLock`.
`BacklogTest` now counts strangers' probes by the bytes that they get, and no longer by frames. At first it rounded up, which the tester saw had weakened its lower bound. It no longer rounds.
