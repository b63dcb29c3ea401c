# A wiped node replayed more than its heap held

2027-01-05 · current

**How it showed.** A node with an empty disk and a smaller heap took all its data from its peers' logs, since they had not trimmed them yet, and went far past its limit.

**Cause.** Only copies were held to 75% of the heap.

**Fix.** A node that passes that limit while it is more than a period behind a peer gives up the partitions that it began from nothing, and copies as many as fit. To pause the replay would not do, since the deletes that make the data fit may be further on.

**Cost.** Such a node copies what it had already replayed.

**Failed attempt.** Giving up partitions that have checkpoints too left a node that had been living above the limit unable to come back from a restart. So those go only once the node has fetched a fifth of its high-water mark from peers, which such a node has not.
A node whose own disk has more than its whole heap holds still cannot start. It needs a larger heap, or to be wiped.

**Attempts to break it.** That fifth was counted from the node's start. So a node above its limit that had run for long gave up all its data after a cut of five seconds, and could not copy it back. The count now begins again whenever the node keeps up: `soItDoesWhenItIsCutOffLater`.

**Tests.** `RoomToMoveTest.aNodeStopsReplayingBeforeItsHeapRunsOut`, `soDoesOneThatHasCheckpoints` and `aNodeThatRestartsWithMoreThanItsLimitKeepsWhatItHas`.
