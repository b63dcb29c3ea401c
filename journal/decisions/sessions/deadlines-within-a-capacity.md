# Deadlines hold within a capacity

2027-01-08 · current

**The problem.** Thirteen tests of expiry were expected to fail, each for a lock or a container that goes late on slow disks, behind a flood or behind megabytes. Such a test pins nothing: it passes as well if the lock
goes a minute late, or early, or never. And no service meets 5 s on every disk and at every size.

**The options** were to go on fixing, to delete the tests, or to state the capacity. Earlier dates for heartbeats have [expired live sessions](../../bugs/sessions/bug-queued-handshake-keeps-a-lock.md) before, and lateness gives no lock to two holders.
So each test now pins the capacity within which the deadline holds, or a bound on what happens past it. The bounds were set from these runs. All are in virtual time, where a commit takes up to two syncs.

| Case | Within T + 5 s | Past that | Test |
|---|---|---|---|
| A cleanup that meets a conflict | Commits of 1 s | At 1.7 s, within T + 1.5 s and three commits | `CleanupDeadlineTest.onSlowerDisksItTakesTheSlackAndThreeCommits` |
| A client that dies after a handshake | | At 2.2 s it took T + 6.4 s | `HeartbeatDateTest.ifACommitTakesTwoSecondsALockOutlastsItsTimeoutByTheSlackAndThreeCommits` |
| 5,000 ephemerals whose ACLs keep being set | Commits of 0.7 s | At 1 s, within T + 6.5 s | `CleanupDeadlineTest.andBesideNewAclsOfItsOwnNodesInEveryStep` |
| Dead sessions from the lock's own host, with 10 kB each beside it, a read budget of 4 MB and commits of 1 s | 200 | 500 took T + 6 s, and 3,000 T + 45 s | `CleanupDeadlineTest.onTheHoldersOwnHostTheyCountTowardsWhatFitsInTime` |
| One session's paths, on a store that gives 6 MB a second | 1.6 MB | 24 MB took T + 17.5 s | `CleanupMemoryTest.aLockWaitsForItsSessionsPathsOnASlowStore` |
| A last handshake with a server whose trips lag | By 0.7 s | By 1.4 s, within T + 7 s | `HeartbeatDateTest.aClientThatDiesAfterItsHandshakeWithALaggingServerLosesItsLock` |
| Calls that fail at random | A third | At 60% of commits or half of the reads it is an outage | `ExpiryClockTest.aStoreThatFailsMoreIsOutAndALockGoesInTimeOnceItIsBack` |
| A handshake that waits to be read | 4.8 s, with T = 10 s | The time runs from when it is read | `SocketFloodTest` |

An emptied container goes within its grace and three commits (`ReapingTest.onSlowDisksThreeCommitsComeOnTopOfItsGrace`). A write to the parent of five expiring sessions a second is answered while commits take half a second (`ParentWriteTest`).

**A wrong guess.** We expected that write to be answered on slower disks too, once the expiries had ended. It was not: after 25 s its server, which kept losing to them, hung up. The locks went in time, and the write succeeds when it is sent again.
