# Names repeated, or zxids went back, after a restore

2027-01-09 · replaced in part by [Each kind of loss had its own margin of names](bug-each-loss-had-its-own-margin.md)

**Found by** models, testing the operator's tools, the archive, FoundationDB and the manual.

| How it showed | The cause | The fix |
|---|---|---|
| Another tree was restored from the same directory in between. | [The directory's one note](../../decisions/recovery/a-tree-has-a-name.md) named no tree, and the later note counted. | A file keeps its last 1,000 notes, each with its tree, and a restore clears them all. 0.4 can read the newest. |
| An idle archiver ran on between two restores. | A note that was older than the copy was taken for an ancestor's. | The ancestry decides that. |
| FoundationDB recovered once between two restores. | A recovery skips 100 s of versions. | A noted restore is cleared by six recoveries' worth more. |
| The first restore went beside an older tree. | It inherited that tree's zxids, and noted only its ceiling. | A restore inherits nothing. If a server claimed the prefix first, the store's real version is noted. |
| The second restore was by another account, from another directory. | No note reached it. | A third copy lies in `/var/tmp`, signed with the tree's name so that strangers cannot forge one. |
| A parent was created after the backup, and again after the restore. | It had no counter to raise. | `NameOffsets`, a marker, is added to the names under later parents. It also lets `force-rejoin` skip names in one transaction. A backup file and an export have it in their counters, so older readers go on from the right name. |
| The way back to an older version. | The guide used the old `restore`, since the new one marked the tree with its own format. | A restore keeps to the format of the store's nodes. |

**What we rejected.** To heed every note for ever: a daily rehearsal would use up the names' room within weeks, and [the margin then bends](../../experiments/testing-the-operators-commands.md) so that two restores come too close. A note lapses if the original took writes for over an hour after it.
An hour of slack for recoveries: three quick restores would lift a tree over its ceiling, which costs a year of zxids.

**The cost.** After a loss, the first name under a new parent is not zero. A second restore lies up to 7 minutes above the ceiling, where a third that finds no note can fall below it.

## Still open

Two restores that share no directory, account or machine. The second has the same file, the same empty store and the same clock whether or not the first took place. So it must refuse always, which a first restore may not, or skip enough for any earlier one.
[Ten digits are too few for that](../../decisions/recovery/a-tree-has-a-name.md#why-no-floor-from-the-time-will-do), and nothing bounds an `--above`. Only something that outlives the lost cluster can link them, and clients come too late.
The same holds for a restore of an earlier backup after `force-rejoin`, unless `backup` has run in between: the servers begin that branch, and only a backup notes it.
Nor does any note help if a store was set back to before its first backup, since its tree then gets another name.
Data versions are still given out again after a restore.

**Tests.** `RecoveryTest`, in which `aRestoreClearsOneWithWhichItSharesNothing` is expected to fail; `AncestryTest`; `BackupFormatTest`; `FoundationDbNeighbourTest`.
