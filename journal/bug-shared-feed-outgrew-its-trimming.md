# The shared feed grew faster than it was trimmed

2027-01-05 · current

**How it showed.** Nine sessions watched 81 small znodes, which others set 7,500 times a second on slow disks. The store filled in under two minutes.

**Cause.** The whole cluster trimmed 2,000 entries for each read and commit, one step after another, while writers overlap.

**Fix.** The first step marks the feed as trimmed as far as the trimming will go. The others then need no turn, and up to 128 of them, or 8 MB, commit at once and in any order.
Each clears its own stretch of the feed together with the histories, so no history outlives the feed's row. A step that fails leaves a stretch for the next trimming, a second later.

**What is left.** One loop still reads every entry once more in order to trim it, but every server's tail has had to read them all at the writers' pace too.

**Test.** `HighFanOutWatchTest.theSharedFeedIsTrimmedInStepsThatOverlap`.
