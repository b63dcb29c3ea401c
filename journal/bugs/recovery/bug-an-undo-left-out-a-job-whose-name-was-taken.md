# An undo left out a job whose name was taken

2027-01-09 · replaced in part by [An undo gave lost numbers again](bug-an-undo-gave-lost-numbers-again.md) and [An undo from a backup invented a node](bug-an-undo-from-a-backup-invented-a-node.md)

A queue that is deleted by mistake is soon made anew, and gives its old names to new jobs. The old jobs were then only listed. A model, testing the operator's tools, showed worse on real processes:
`--overwrite` replaced new jobs with consumed ones, a new job got an old one's children, and a job came back that had been submitted again with its latest data, and had run.

**Cause.** The plan knew a node by its path, with one exception that covered only the deletion of the job itself.

**Fix.** `Namesakes` says which node of the moment each change is to, and the plan hears of nothing else. A namesake has the number that its parent's counter gave, in a parent that was made after the moment.
So a name that only ends in digits is none. Nor is a node with data that the mistakenly deleted job has had, unless those are empty and the job had children. A displaced job comes back, with its descendants, under a new name.

| The new name is | Verdict |
|---|---|
| The old one with a mark | Recipes parse the suffix. |
| The queue's next | The undo commits from a version that it has read the stream through, so every create in a busy queue would abort it. Not built. |
| **The old number plus the first of some that the undo has skipped** | Chosen. Skipping conflicts with nothing, and the stream then tells exactly which numbers it took. Runs that overlap choose the same. |

A second run must know the job under that name. To match by data fails for equal jobs, and a new kind of change would need the format of 0.5. So the create has the old number in the place of its author's session (`UndoNote`), which 0.4 does not show.

**Cost.** Such a job sorts after the old jobs that kept their names. A new job with the very data of a deleted one still counts as that job: nothing tells the two apart, and to run one twice is worse. A copy with a choice holds the subtree once more.

## Four more faults of the undo

| How it showed | Cause | Fix |
|---|---|---|
| A lease came back though another had been made there, and had run out. The same model showed it. | A successor's reaping never counted. | It does if both have a TTL. |
| A second `--overwrite` undid what clients had set since the first. | Each run compared with the moment alone. | Each change of such a run says so. From the first of those on, a client's write stands unless the choice selects it. To protect only the nodes that the first run wrote would miss those that it found right. A run that wrote nothing leaves no trace. |
| A restored container that had had no child gave out its path's old names. | Any counter but zero has it reaped. | Its lifespan has a first name, which is added to the counter. Nodes, backups and the stream all had room for that. To leave out its reap candidate would last only until the next load. It needs the format of 0.5, and an export drops it while the container is unused. |
| The runbook's copy from a backup started counters again. | It copied as a client. | `restore FILE --path` (`BackupUndo`) skips as many names as a whole restore does. Its margin goes by the new parent's ctime, so a second run works out the same names. |

A model then broke `BackupUndo` in three ways, where it lacked a rule that the archive's undo or a whole restore has. It mixed the children of two jobs without data. One job that was restored alone left its queue's counter low, so that creates there failed. And a version from after the backup came again. All three are mended.
That mend knew a restored job by an aversion above the margin, and so doubled one that the archive had brought back. It now goes by both versions being above the backup's. So a new job whose data and ACL have both been set that often hides the old one, which is listed as differing.

**Tests.** `UndoTest`, `BackupUndoTest`.

## What is left

Neither has a test yet.

- Servers of 0.4 pass over a first name. So such a container gives out old names in a standby that is promoted while its own servers still run 0.4. That was seen once.
- By reading: in a cluster that has lost history, an undo does not skip the versions that a node had in that history.
