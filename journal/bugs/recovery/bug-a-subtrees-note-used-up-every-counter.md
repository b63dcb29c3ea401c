# A subtree's note used up every counter

2027-01-10 · current

**Found by** a model, testing the fixes of the data tools.

**How it showed.** One job of a queue at 1.2 billion was put back from a backup. The next full restore raised every parent by 1,201,755,001, and not by 1,151,000. No release had this.

**Cause.** [The note](bug-a-restore-fell-below-a-subtrees-restore.md) had the highest counter in the subtree, raised or not, and a restore adds it to all parents.

**Fix.** It counts only the counters that are set. Of each it has the margin, and at most ten million of the names that had been used.

**Not chosen.** The whole counter for a queue that is created. To put a deleted queue back is the commonest use, and would do the same harm.

**What stays.** The bound [has been raised since](bug-a-loss-after-a-load-repeated-names.md). A backup that lacks a queue past it does not clear the names of that queue's later restore, as in 0.6. That needs a note with paths, which is a new format. `BackupUndoTest.aBackupThatLacksABusyQueueClearsTheNamesOfItsLaterRestore` is expected to fail.

**Test.** `BackupUndoTest.itsNoteDoesNotChargeEveryParentWithABusyQueuesCounter`.
