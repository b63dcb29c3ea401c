# An undo from a backup invented a node, and reported one that it had skipped

2027-01-09 · current

**Found by** two models, one on real processes and one by reading.

## The invented node

**How it showed.** `/trucks` had `truck-0000000001` to `truck-0000000003`, which a program had named itself. It was deleted and made anew, with other data in the first truck. `restore FILE --path` then created a fourth truck, with a number in the millions.

**Cause.** It took the old node for [a job whose name another had](bug-an-undo-left-out-a-job-whose-name-was-taken.md), and gave it a new one. An archive shows whether a queue's counter gave a name out. A backup cannot, so ten digits below the counter had to do.

| Option | Verdict |
|---|---|
| A better guess, from the siblings' names and zxids. | A program that counts its children as the parent does still passes for a queue. |
| An option to rename. | The operator knows no more than `--to` lets her see. |
| **Rename nothing.** | Chosen. A taken name is listed as differing, and the command points to `--to`. |

The spare numbers and the second place of each node are gone. One guess stays, and it only ever holds something back: a node that may be another job does not get the old one's children. Those are listed.

**Cost.** In a queue that was made anew, the operator must copy the displaced jobs out and submit them again. The archive's undo still renames, since it knows.

## The skipped node

**Cause.** `PutBack` passes over a node whose parent has gone. The undo went by what it had decided for the parent one level earlier, and recorded the whole batch once anything in it had committed. Had the parent come back as an ephemeral, it would have got a child.

**Fix.** Each batch reads its parents too, at the version from which it commits. A node whose parent is missing or ephemeral is listed as left out. To fail the run would never let one finish beside workers that consume the restored jobs.

**Tests.** `BackupUndoTest.noNameIsMadeUpForANodeThatOnlyLooksSequential` and `aNodeWhoseParentGoesMeanwhileIsNotReportedAsCreated`.
