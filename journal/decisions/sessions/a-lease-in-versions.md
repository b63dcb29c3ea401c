# A lease ends in versions too

2027-01-08 · current

**The problem.** `fdbrestore` puts every key back as it was, while the cluster's version goes on rising. A client that took a lock after the backup resumed its session, and believed in a lock that was gone.

**The wrong proof.** [The last entry](../../bugs/recovery/bug-servers-go-on-in-a-cleared-tree.md) held that nobody can tell, since a client which has only read shows as new a zxid. But no read is answered without a recent heartbeat, and the restore
takes that heartbeat away too. So a zxid far beyond the session's last heartbeat shows a lost history.

| Option | Verdict |
|---|---|
| Compare the two, and allow for a lease's time | FoundationDB's version jumps by 100 s at a recovery. A client that got a reply just after one, and then moved, would lose a good session. |
| Allow for a recovery as well | Two recoveries in a row break it, and a restore that loses under 105 s goes unnoticed. |
| Note each gap in the servers' ticks, and refuse a zxid within one | It needs a new table, and still a margin in versions for the replies after the last tick. |
| **End the lease in versions too, and compare exactly** | Chosen. |

A connection sends nothing while its loop's watermark is over a lease's worth of versions past its last heartbeat. After a jump, a waiting frame gets a heartbeat with the old date, so that it needs no ping and a dead client gains no time.
A handshake whose zxid lies beyond that bound is told that its session has expired. No healthy run can produce one, whatever the version does. The bound needs the store's pace (`VersionstampFormat.perSecond`), which only FoundationDB has.
Servers of 0.3 do not keep the bound, so the check begins once the upgrade is confirmed.

**What is left.** A client whose last reply came within T/3 + 1.5 s of its last heartbeat in the backup keeps its session. So may one whose server was not stopped for the restore, and goes on writing heartbeats. Zxids are safe, but sequential names can repeat. The guide still says to use `signalbox restore`.

**Tests.** `SetBackStoreTest` puts an older state of the model store back under a version that has moved on, and lets that version jump 200 times under a client that must keep its session.
**It has not been run on a real FoundationDB,** since the machine had none.
