# An undo gave lost numbers again

2027-01-09 · current

**Found by** models, testing and reading the undo.

| How it showed | Cause | Fix |
|---|---|---|
| After a loss, a node came back, or was overwritten, with a version of the lost history. | A node [skips those at its next set](bug-lost-versions-came-again.md), and the undo went by the stored version. | Both kinds of undo count the skip that is due. |
| A standby that runs 0.4 gave a container's skipped names again. | It passes over a first name. | Its promotion adds that to the counter. |
| A killed undo left an empty container for good. | It drops the reap candidate of one whose children are to follow. | It leaves one that is dated an hour ahead. |

**Cost.** A promotion in the format of 0.4 reads every node, and an unused container with a first name then counts as used. An undo from a backup that is paused for over an hour can find a container gone, and must be run again.

**Tests.** `UndoTest.noNodeGetsAVersionOfLostHistory`, `PromotionAndLossTest.andTheNamesThatAnUndoHasSkippedInAContainer`, `BackupUndoTest.aContainerThatAKilledRunHasLeftEmptyGoesAfterAnHour`.
