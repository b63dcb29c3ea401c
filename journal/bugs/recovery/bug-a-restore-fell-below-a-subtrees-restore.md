# A restore set names below those of a subtree's restore

2027-01-10 · current

**Found by** a model, testing the operator's tools.

**How it showed.** An old backup put a queue's jobs back, and raised its counter by the margin of that backup's age. The cluster was lost, and a newer backup was restored, with a smaller margin. The queue's names went from 12,476,002 back to 1,453,000.

**The cause.** A subtree's restore begins no branch, and so left no note for later restores.

**The fix.** From a backup or an archive, it leaves a `LastRestore` note of the highest counter that it can set. It does so before its first write, and again after its last, for a backup that was taken meanwhile. The note counts for every copy from before its zxid. It has the usual five lines, with zero for the backup's zxid. Signalbox 0.6.0 takes it for a branch's, and so skips at least as much as it did.

The note has the counter itself and not the step. Steps add up over several restores, and the queue may be missing from the later backup.

**The cost.** The restore of a backup from before a subtree's restore skips at least the highest counter that it set, under every parent. That [has a bound since](bug-a-subtrees-note-used-up-every-counter.md).

**What stays.** `force-rejoin` reads no notes, so it clears no raise that it loses (`BackupUndoTest.soDoesAForceThatLosesIt` is expected to fail).

**Tests.** `UndoTest.itLeavesANoteOfTheCountersThatItSets`, `BackupUndoTest.aLaterRestoreOfANewerBackupClearsTheNamesThatItHasSkipped`.
