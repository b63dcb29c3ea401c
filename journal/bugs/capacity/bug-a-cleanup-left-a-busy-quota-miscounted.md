# A cleanup left a large, busy quota miscounted for good

2027-01-10 · current

**Found by** a model, reading what was left of a known issue after [long counts were made exact](../requests/bug-a-long-count-missed-writes.md).

**How it showed.** Somebody kept setting an ephemeral while its session ended. Its quota then counted 8,001 bytes of 8,000, and 90 s of recounts left that. Each such race adds its error, which can be a node's whole size.

**Cause.** After two conflicts a cleanup stops depending on its nodes' data, so that no stranger can keep a dead client's lock. It left the error to the recount. But a recount that outlasts its version corrects a busy subtree only if the counters are marked as in doubt, and nothing marked them.

| Option | Verdict |
|---|---|
| Every long recount opens the quota's log. | It mends any error. But each write in a large, busy subtree would store its path for part of every round, and that log is not trimmed while it is open. |
| Mark the counters after any two conflicts. | Cleanups of locks often lose to new watchers. Each mark also ends a count that is under way. |
| **Depend on the data until an attempt sees that they were set, and then mark.** | Chosen. |

**Fix.** `AclRaces` compares the mzxids that a cleanup's attempts have read. Only one that has lost to a set gives up that conflict, and it marks its quotas in the same transaction, without a conflict of its own. The mark is the one that a new quota has, so servers of 0.6 act on it.

**Cost.** A cleanup that has lost twice for other reasons can lose once more, to a set. No client's write has anything new.

**What stays.** An error that a server of 0.6 has made stays until the subtree is once quiet, or its quota is made anew. A count is given up if such a race happens during it, or if it falls a million entries behind, and is tried again in the next round.

**Test.** `QuotaTest.aSetThatRacesACleanupLeavesNoErrorInALargeSubtreeThatIsNeverQuiet`.

## Quotas that a restore put back

`restore --path` could create a quota beyond the 10,000, or on a path of over 256 characters, which then bound nothing. `QuotaBounds` now checks those two limits for each transaction, and the command stops there. It takes no conflict, so quotas that others make in that moment can still pass the number. `BackupUndoTest.noQuotaComesBackThatWouldBindNothing` shows it.
