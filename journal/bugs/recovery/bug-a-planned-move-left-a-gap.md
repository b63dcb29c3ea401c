# A planned move left a gap in the archive

2027-01-10 · current

**Found by** the model that [carried the cursor across a move](bug-the-archive-missed-a-move-and-a-second-fork.md), which left this.

**How it showed.** The archive had every change of both stores, and yet a gap. So no deletion from before the move could be undone, `history` across it exited with 3, and a new store could be filled from before it only with `--across-gap`.

**Cause.** Each fork begins a run, so that bases and runs name their branches. Readers took any two runs to have a gap between them.

**Fix.** The run stays. If the archive had reached the cursor, and every fork since its branch is a move, the new run begins at the very zxid at which the old one ends. Readers take two runs that meet so, with one stream and a move's branch, for unbroken. The manifest has nothing new, and 0.6 still sees a gap there.

**Cost.** None. A new base is still copied after a move.

**What stays.** An archive that had not read the old store's last changes has a real gap. So has one whose archiver does not come to the new cluster before the backlog is full. To refuse writes instead would give a second outage to whoever forgot the archiver, and [no spare can take its place](../../experiments/a-spare-archiver.md). A promotion raises counters outside the stream, and needs a new directory.

**Tests.** `ForkedReadersTest.soCanOneFromBeforeTheMoveWhichLeavesNoGap` and `aLossJustBeforeAMoveStillLeavesOne`.
