# A cleanup's events went by an ACL that had been replaced

2027-01-05 · current

**How it showed.** A cleanup had conflicted once. Before its next attempt committed, the lock's ACL was opened and a waiter set a watch. The delete was logged with the old ACL, so the waiter never heard. The reverse showed an event to a client that had been shut out.

**The cause.** A cleanup that ignores subscribers, so that they cannot starve it, also ignored the ACLs.

**The fix.** Cleanups and reapings now depend on the ACLs of all that they change, whatever aborted them before. `AclRaces` compares the ACLs that their attempts read, and they stop depending on them only when new ACLs have aborted them twice.

**The cost.** Up to two more keys to check for each delete after a conflict. A stream of `setACL` delays a cleanup by two commits, where it was one.

**What is left.** A third new ACL in a row can still be missed, and `CleanupTest.aCleanupThatNewAclsKeepAbortingStillGoesByTheLatest` is expected to fail. To depend on it without end lets anybody with ADMIN on a parent keep dead clients' locks.
To send the event to all, or to none, cures one half and makes the other worse. A whole fix would make `setACL` wait while a starved cleanup runs, by a marker that every server tails. That was not tried.

**The tests.** `CleanupTest.aCleanupThatHasConflictedStillGoesByTheLatestAcl` and `aStreamOfNewAclsAbortsACleanupOnlyAFewTimesHoweverManyStepsItTakes`.

**Attempts to break it.** One new ACL that aborted two parallel steps of a large cleanup counted as two, so the second could be missed already. Each now counts once (`AclRacesTest`).
