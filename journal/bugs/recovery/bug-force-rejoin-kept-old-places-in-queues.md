# `force-rejoin` kept old sessions' places in queues

2027-01-10 · current

**Found by** a model, testing the operator's tools.

**How it showed.** After `force-rejoin`, a new session listed an ended session's sequential ephemeral for 40 s. A restore deletes those, since [a recipe may go on with its old node](bug-a-prompt-restore-gave-a-held-lock-away.md).

**The cause.** Restores and promotions each delete them in their own way. `DataLossRecovery`, which also serves `reopen --set-back` and `fdbrestore`, did not.

**The fix.** Its pass through the tree has `OldPlaces` delete them, a portion at a time, before the branch begins. Each transaction depends on the loss being unsettled, so a slow second recovery cannot delete a new owner's node. They are ordinary deletes, so quotas, containers and the archive see them.

**The cost.** One commit for each portion of up to 1,024 znodes that has any. We did not time it. A store that is too full even for these deletes keeps the nodes until their sessions expire, since the recovery must not wait for room.

**What failed.** Calling the tree's code from here made a cycle of packages, so `Editor` now checks that its store is loaded, and `ToolTransactions` does not.

**Test.** `LossTest.theOldPlacesInAQueueAreGoneBeforeAnybodyIsServedAndNoOldWaiterHearsOfIt`.
