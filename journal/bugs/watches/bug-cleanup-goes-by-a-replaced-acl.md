# A cleanup's events went by an ACL that had been replaced

2027-01-06 · current, but its holds were replaced by [one kind for both sides](../../decisions/sessions/one-kind-of-hold.md)

**How it showed.** A cleanup had conflicted once. Before its next attempt committed, the lock's ACL was opened and a waiter set a watch. The delete was logged with the old ACL, so the waiter never heard. The reverse showed an event to a client that had been shut out.

**The cause.** A cleanup that ignores subscribers, so that they cannot starve it, also ignored the ACLs.

**The first fix** made cleanups and reapings depend on the ACLs of all that they change, until new ACLs had aborted them twice (`AclRaces`). A third could still be missed.
To depend on them without end lets anybody with ADMIN on a parent keep dead clients' locks. To send the event to all, or to none, cures one half and makes the other worse.

**The fix.** They always depend on those ACLs. After one lost race they commit a *hold* on each path that they change (`AclHolds`). That commit is blind, so nothing can abort it.
It aborts any `setACL` that is under way, and later ones wait until the cleanup has committed and removed it. If its server dies, the expirer of the first slice removes a hold after 4 s. No answer rests on a hold.

**The cost.** Up to two more keys to check for each delete after a conflict. A stream of `setACL` delays a cleanup by two commits. Each `setACL` reads one more key, and the cluster one more range each second.
Servers of 0.2 ignore holds, so the first fix applies until the upgrade is confirmed.

**The tests.** In `CleanupTest`: `aCleanupThatHasConflictedStillGoesByTheLatestAcl`, `aCleanupThatNewAclsKeepAbortingStillGoesByTheLatest`, `aFloodOfNewAclsKeepsNoLock`, `theHoldOfAServerThatHasDiedLapses`
and `aStreamOfNewAclsAbortsACleanupOnlyAFewTimesHoweverManyStepsItTakes`.

**Attempts to break it.** One new ACL that aborted two parallel steps of a large cleanup counted as two, so the second could be missed already. Each now counts once (`AclRacesTest`).
The holds brought a new way to keep locks. Beside a stream of `setACL`, each delete of one of a large session's nodes drew another into its first step, which then held its paths anew for ever: 5,000 nodes were there at T + 30 s.
Only a step's first hold is now free, and the others count as attempts (`CleanupTest.norDoNewAclsBesideAStreamOfDeletes`). Holds that overlap could also [starve a parent's `setACL`](../requests/bug-ending-sessions-starve-a-parents-writes.md).

**Holds made a lock late.** The simulator, seed 7100324, had a cleanup take five commits in a row on slow disks, since each step placed a hold and waited for it. One hold for all steps would have left four, and steps have different paths.
So a hold is now sent just ahead of an attempt, which does not wait for it. And a cleanup of several steps that has no time to spare sends one with its first attempt. That leaves three commits, and costs an attempt that may be wasted.
The tests are `CleanupTest.aCleanupDoesNotWaitForItsHolds` and `CleanupDeadlineTest.aCleanupOfSeveralStepsGoesInTimeBesideNewAcls`.

## Still open

A tester of that fix kept setting the ACLs of 17 nodes in each of three dead sessions of 5,000, on a crowded machine whose writes took 0.9 s. They were there until T + 5.4 and 6.1 s, against 4.6 s if left alone, and 4.6 s with writes of 0.77 s.
A hold does not stop a `setACL` that commits just before it. So the first step can lose once, and the steps that wait for it once more: four commits.
`CleanupDeadlineTest.andBesideNewAclsOfItsOwnNodesInEveryStep` shows that at half of its ten moments, and is expected to fail.

**Tried.** On slow disks the first step only ended the session, and all others sent holds with their first attempts. In virtual time that left three commits, and T + 4.5 s in place of 5.5. On real processes it gave T + 6.5, 5.4 and 5.6 s,
which is no better: the undisturbed cleanup has less than one commit to spare there. It also wrote holds for every node of every large session on such disks, so it was not kept.

**Not tried.** Holds could be placed a commit's time before the session is due, so that no attempt loses. They would have to cover all its nodes, and would delay the `setACL`s of a session that may yet prove alive.
