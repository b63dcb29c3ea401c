# The shared feed grew faster than it was trimmed

2027-01-05 · current

**How it showed.** Nine sessions watched 81 small znodes, which others set 7,500 times a second on slow disks. The store filled in under two minutes.

**Cause.** The whole cluster trimmed 2,000 entries for each read and commit, one step after another, while writers overlap.

**Fix.** The first step marks the feed as trimmed as far as the trimming will go. The others then need no turn, and up to 128 of them, or 8 MB, commit at once and in any order.
Each clears its own stretch of the feed together with the histories, so no history outlives the feed's row. A step that fails leaves a stretch for the next trimming, a second later.

**What is left.** One loop still reads every entry once more in order to trim it, but every server's tail has had to read them all at the writers' pace too.

**Attempts to break it.** It held. The test that first showed the bug in virtual time still fails, but it took every set for a logged change. On slow disks its watchers could not arm their watches
as fast as those were spent, and only 30,000 of the 84,000 sets that it measured reached the feed, which shrank meanwhile. `SharedFeedGrowthTest` keeps its disks, its timeouts and its limit, under a load
of which all is logged, and fails on the old trimming.

**Tests.** `SharedFeedGrowthTest` and `HighFanOutWatchTest.theSharedFeedIsTrimmedInStepsThatOverlap`.
