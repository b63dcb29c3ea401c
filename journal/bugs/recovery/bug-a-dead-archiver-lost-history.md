# A dead archiver lost history

2027-01-09 · current

This was a known issue of 0.4. While the archiver was away, the servers dropped its backlog at the limit, or as soon as the store was full. A deletion in that gap could not be undone.
We had [argued](../../decisions/recovery/what-no-import-or-archive-can-know.md) that the only other choice was to stop every lock's release. A model, testing restores, refuted that: the history of deletes is bounded by the tree.

| Option | Verdict |
|---|---|
| Spill the backlog to disks. | It only moves the limit. |
| Refuse what a full store refuses. | Not enough. That takes sets outside the subtree that grew, and any number of short locks. Neither makes the tree grow, but both add to the backlog. |
| Refuse all growth at the limit. | A busy cluster would lose its locks within minutes of the archiver's death. |
| **Refuse data at the limit, and new locks at twice the limit.** | Chosen. |

**Fix.** Each server reads the backlog at every tick, as before, and gives its `ArchiveBacklog` to the `Reserve`. Nothing new is stored, so it works in the format of 0.4, once no server of 0.4 runs.
The tree may fill the store while the backlog is within its limit. So past the store's second mark, a backlog of over 1 MB stops new locks too. A standby is still dropped, since it can copy the tree again.

**Cost.** Availability. A dead or forgotten archiver now stops sets, and in the end new locks, until an operator starts it or runs `archive --off`. The log, `status`, `/ready` and the critical alert say so.
The backlog may take half of the free room, where it took a quarter. While it is within its limit, a transaction reads one more field.

**Test.** `ArchiveBacklogTest`. On real processes, with a limit of 5 MB and a killed archiver, kazoo's 254th set of 20 kB was refused, and its lock under a new parent was taken. The archiver then got all 253. On 0.4 the same run left a gap.
