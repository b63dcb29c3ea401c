# An import refused the sound files of a ZooKeeper with another character set

2027-01-05 · current

Of 359 sound directories from an ensemble of 3.8.4 on Java 17 with ASCII as its character set, as a service with no locale has, ten were refused for a gap at an election. Some of its paths had accents. No release had this.

**Cause.** [The check by digests](bug-import-passes-over-a-damaged-snapshot.md) took such a server's digests to differ from ours by a constant. ZooKeeper sums each path in its default character set, so the difference moves with every write to such a node,
and that write may be an epoch's first. After a snapshot with no digest the difference is not even known.

**Fix.** While the tree has a path outside ASCII, digests count only if they have agreed with ours on such a tree. Until then the import goes by versions, as it does without digests.

**Cost.** For such a server a missing log is noticed less often. The import walks the snapshot's tree once more, and keeps a set of those paths.

**Tests.** `ReplayTest.norDoesAnotherCharacterSet` and `digestsThatHaveAgreedOnAPathOutsideAsciiStillShowAGap`.
