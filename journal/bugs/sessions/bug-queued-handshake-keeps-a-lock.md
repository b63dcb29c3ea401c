# A queued handshake kept a dead client's lock

2027-01-05 · current

**How it showed.** A lock's holder sent a handshake to a server with a backlog, and died. Its lock lasted until T + 7 to 11 s.

**Cause.** An attach is a heartbeat, and counted from its commit however long it had waited.

**Fix.** Its lease now counts from its arrival, or up to 1.5 s later if its answer needs that, leaving out a wait for the store to come back. The heartbeat [carries that date](bug-late-heartbeat-keeps-a-lock.md).
The date must not undercut a heartbeat on which the previous connection was still answering, so it goes in a row of its own.

A resuming handshake whose client has hung up now counts as a heartbeat too, if it is under 1.5 s old, and moves nothing. A client with twenty addresses gives each only T/20.

**Cost.** A handshake that has waited for T/3 + 3 s is closed unanswered, since its answer would promise more than its date allows.

**Attempts to break it.** With syncs of 500 ms, a client that died just after its handshake kept its lock until T + 6.2 s. The handshake took its 1.5 s whether it needed them or not, and lost its date at its first conflict, which its own last ping caused.
`HeartbeatDateTest.aClientThatDiesAfterItsHandshakeOnSlowDisksLosesItsLockInTime` shows both mended.

With writes of 1.5 s, 25 of 30 were still late, by up to 2.4 s. Two waits were no needed commits.

- The attach shared its row with the last connection, and so depended on it. Its own last ping aborted it, which cost a commit's time, and after two conflicts it went undated. It now conflicts with no heartbeat.
- Ticks come in bursts, one for each sync, and the clock moved only with them. So a termination was sent just after a sync had begun. The first half second after a tick counts in any case, so the clock now moves through it.

On real processes, with T = 6 s and a busy machine, this is how long after T the latest of 30 locks was still shown, before and after.

| added to syncs, ms | a write takes | dead after a ping | dead after a handshake |
|---|---|---|---|
| 250, 300, 400 | 0.9 s | 3.4, 3.5 s | 3.7, 3.6 s |
| 300, 450, 500 | 1.2 s | 4.2, 4.0 s | 5.0, 4.3 s |
| 500, 500, 500 | 1.5 to 2.0 s | 5.5, 5.4 s | 7.4, 5.5 s |

**Still open.** What is left after the timeout is the heartbeat's commit, the 1.5 s of slack, and the cleanup's commit. In the last row that is 4.5 to 5.5 s, just as measured, and 4 to 11 of 30 were late.
The clock also leaves out what one gap between ticks has over 0.5 s, since that may be an outage. So once two commits take 3.5 s the lock is late, and `HeartbeatDateTest.andItIsInTimeEvenIfACommitTakesTwoSeconds` is expected to fail.
The first commit counts because a date rests on a tick, which other servers see only once it has committed. One that rested on a fresh version would gain about a second. We did not build it: on such disks
[a short lease has no second to spare](bug-a-late-answer-leaves-no-time-to-move.md), and that commit is all the time that a live client has to move.

**Why no queue is to blame.** These are the two tests that are expected to fail, each over at least 24 phases of the sync. The times are in seconds.

| | heartbeat | slack | left out by the clock | cleanup | measured |
|---|---|---|---|---|---|
| `andItIsInTimeEvenIfACommitTakesTwoSeconds`, syncs of 1.1 s | 1.1 to 2.2 | 1.5 | 0.6 | 1.1 to 2.2 | about T + 6.3 |
| `CleanupDeadlineTest.evenOnTheSlowestDisks`, syncs of 0.85 s and one conflict | not counted | 1.5 | 0.35 | twice 1.7 | T + 5.3 |

Neither wait can go. An expirer that sees a tick appear cannot tell whether it was sent two seconds ago, or just now by a server whose answer will take as long. In the second run the client has two more seconds to live.
Nor can it tell a gap between ticks from an outage, in which nobody may age. A date that rested on a fresh version would not help on the built-in store: with syncs of 500 ms such a version took 0.5 to 0.9 s itself.
With those syncs a write takes up to 1.6 s, and 720 locks on real processes, some beside a server's death, were last shown by T + 4.9 s. Their waiters' events came up to 0.9 s after that.

Those clients had the cluster to themselves. Beside a mixed load, on three cores of a crowded machine, the promise check found 58 of 444 locks late, by up to 2.2 s, and after these fixes 18 of 233, by up to 1.8 s. One conflict with a new watch costs a third commit.
So while commits take over a second, an expiry ignores watches from its first attempt, unless it is deep in a crowd (`CleanupDeadlineTest.onThoseACleanupMeetsNoConflictWithWatchers`). It then logs more events.
One run of that, without the exception for crowds, left 1 of 250 late, by 0.9 s, which has not been traced.

**That made large cleanups later.** A tester who tried to break it let 20 sessions of 500 nodes die, 10 levels deep, with syncs of 350 to 400 ms. They went at T + 4.7 to 13.3 s, against 4.9 to 6.4 s before.
Each delete was logged for a possible watch on each ancestor, and only the sessions were counted. Now an expiry does so only if one step ends it, and its nodes' depths add up to 100 at most.
Any other waits for a conflict, as before (`CleanupDeadlineTest.butALargeOrDeepOneLogsNothingThatNobodyWatches`). The same 20 sessions now went at T + 3.6, 4.9 and 7.4 s, on a crowded machine. Beside repeated `setACL`s the tester found nothing.

**The same tester's late locks,** on two cores of a crowded machine: with syncs of 400 ms, a median write of 1.4 s and no fault, 5 of 180 went at up to T + 6.0 s. A session of thousands of nodes went at up to T + 6.3 s with 350 ms,
and a hundred sessions of 200 nodes once at T + 7.9 s. With the store's leader killed a lock went at T + 7.8 s, which includes the outage. None of these has been traced.

**Tests.** In `AbsenceTest`: `aDeadClientsHandshakeThatIsHeldUpCountsFromItsArrival`, `aHandshakeThatIsHeldUpDoesNotShortenTheLeaseOfTheConnectionBeforeIt` and `aClientThatGivesUpOnEveryHandshakeKeepsItsSession`.
In `HeartbeatDateTest`: `wheneverInASyncItDies` and `aLockOutlastsItsTimeoutOnlyByTheSlackAndTwoCommits`.

**With a server's death** a lock was later still, which [has been fixed](bug-locks-were-late-when-a-server-died.md). So has [a third commit in a row](bug-a-heartbeat-waited-for-the-one-before.md).

**In the simulator.** A sweep from seed 7100000, cut short after some hundreds, found two in which a lock was 0.1 and 0.3 s late with no server's death: 7100068 and 7100324. Both have two spells of syncs of 330 to 400 ms at once, on the model store.
The second was five commits in a row, two of them holds on ACLs. A test that ran that seed would have flipped at any change of timing, so
`CleanupDeadlineTest.aCleanupOfSeveralStepsGoesInTimeBesideNewAcls` now shows the same directly. That is [fixed](../watches/bug-cleanup-goes-by-a-replaced-acl.md).
