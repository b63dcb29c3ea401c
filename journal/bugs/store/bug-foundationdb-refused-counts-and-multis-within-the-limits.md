# FoundationDB refused counts and multis within the limits

2027-01-10 · current

A model, testing 0.6, got `BADARGUMENTS` for a `getAllChildrenNumber` of 400,000 znodes, and for a multi of 20,000 small sets in 760 kB. The built-in store served both.

**The count** made one scan for each znode, and so outlasted its version. On FoundationDB the lists of a subtree lie side by side. So two scans now cover it: one of the znode's own list, and one of all that begin with its path and a slash. A sibling such as `/a b` lies between the two. 960,000 znodes took 1.4 s.

**The multi.** FoundationDB counts the prefix and some 24 bytes more for each mutation and each conflict range. The adapter already gave up the write conflicts of a commit that was too large. It now also joins the read conflicts, the nearest first, until the commit fits (`ReadConflicts`). That can only add conflicts. The sums of a commit's counts now share a scan for each stripe, and go 256 at a time.

**Cost.** Such a multi also conflicts with changes to znodes that sort between its own. A model found that one of 25,000 sets is refused while such a znode is set 20 times a second (`aFrameFullOfSmallSetsPassesBesideAWriter`, expected to fail). A multi whose mutations alone pass FoundationDB's 10 MB is still refused.

**Test.** `DearReadsTest.aCountOfDescendantsTakesAFewScans`, `ReadConflictsTest`, and `FoundationDbLargeRequestTest.aFrameFullOfSmallSetsIsOneMulti`.
