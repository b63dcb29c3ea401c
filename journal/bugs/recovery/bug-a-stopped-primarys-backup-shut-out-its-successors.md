# A stopped primary's backup shut out its successor's

2027-01-10 · current

**Found by** a model, testing the operator's tools.

**How it showed.** After a forced promotion the old region returned, and its timer stored one more backup in the shared folder. That became the newest. The serving cluster's backups were refused from then on, though no write was lost, and a restore of the folder took the dead tree.

**The cause.** `backup` used its knowledge that the store was stopped only for a metric. And after a fork of the cause `LOSS`, `Lineage` compared the earlier backup's zxid with the fork's, but an idle store's zxids go on rising.

**The fix.** A store that `promote` has stopped adds nothing to a folder, and so deletes nothing, without `--force`. After any fork, what counts is the earlier backup's last change. A set of an ACL leaves no zxid, so `Lineage` now also samples the nodes whose ACL has been set.

**The cost.** A backup that differs from its successor's tree only in sessions, limits or bans may now be replaced after a loss, as after a planned move.

**What stays.** An old store that has returned and is not yet stopped cannot know of its successor. If its backup holds lost writes, the successor's is refused until `--force`, as a rehearsal's must be. The runbook has its timer turned off first.

**Tests.** `LineageTest.aStoreThatTookOverMayReplaceALaterBackupOfTheOneThatItLeftIdle`, `LineageTest.butNotIfAnAclWasSetThere`, `StandbyAndPromoteTest.aBackupOfAStoppedPrimaryIsNotTakenForAPlannedMove`.
