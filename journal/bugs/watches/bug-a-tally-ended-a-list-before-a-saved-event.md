# A tally ended a list before the watch of a saved event

2027-01-06 · replaced by [Where a list of watches ends](../../decisions/watches/where-a-list-of-watches-ends.md)

**How it showed.** Reading the fix found it. A node came and went while the event was on a slow link for a minute. After the reconnect the client named that watch in a later piece of its list, and never heard of it.
A stock client with over 128 kB of watches could meet that.

**The cause.** The subscription had been dropped, and only [the saved event](bug-event-lost-on-a-slow-link.md) was left. [The tally](bug-short-pieces-behind-a-request.md) knew nothing of it, so the list seemed over and the event was thrown away.
A watch that was listed after that was looked for only in the log, which had been trimmed.

**The fix.** No tally rules out a watch that has a saved event. A watch that is listed late is looked for among the saved events too (`CatchUp.addLate`).

**The cost.** One more read for such a list.

**The tests.** `WatchListTest.aSavedEventIsNotLostIfALaterPieceNamesItsWatch` and the one after it.
