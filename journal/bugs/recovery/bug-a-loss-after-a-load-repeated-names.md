# A loss after `tree load` repeated names

2027-01-10 · current

**Found by** a model, testing the operator's tools.

**How it showed.** A load raised a queue's counter to 100 million, and a producer took five names. The cluster was restored from an earlier backup, or its standby was forced. The queue went on at 7,795,000, and after a second load gave the same five names.

**Cause.** [A subtree's restore leaves a note](bug-a-restore-fell-below-a-subtrees-restore.md) of the counters that it sets. `tree load` and `tree cp` set them too, and left none. And a note had at most ten million of a queue's names, though any queue that has been through a restore is past 61 million.

**Fix.** Both commands leave that note, if a counter is over a million above a new parent's first name. Every loss skips that many. A note now has all of a queue's used names, up to the 234 million that the restore of a backup of two days ago skips. Beyond that it has none, since a part of them protects nothing.

| Other option | Verdict |
|---|---|
| No bound. | [One queue at 1.2 billion used up every counter.](bug-a-subtrees-note-used-up-every-counter.md) |
| A note with paths. | It is a new format, which restores, promotions and later loads would all have to heed. Not built. |
| A load adds the margins of past losses. | It cannot tell whether its dump has them already, and names would still fall until it is run. |

**Cost.** A restore of a backup from before such a command skips up to 250 million more names under every parent.

**What stays.** A queue past that bound, a `force-rejoin`, and a restore on another machine, since a load knows of no backup folder to put its note in.

**Test.** `TreeCommandsTest.aCopyTellsLaterRestoresOfACounterThatTheyCanAffordToClear`.
