# An import passed over a damaged snapshot, or a missing last log

2027-01-06 · current

A member that is sent a snapshot has no log of the writes in it. If that snapshot was unreadable and the next logged write began an epoch, the gap was excused. So was a missing snapshot before such a write.
And a damaged snapshot left its sessions in the tree that an older one was then read into.

**Fix.** The zxid of each snapshot that is passed over must be in the log. With no snapshot the log must begin at the first zxid. Each snapshot is read into a tree of its own.

A missing last log leaves the very files of a server that had stopped earlier, so no reader can tell. `--last-zxid` brings in that knowledge, and `--follow` gets it from the leader.

A zxid does not tell how far the epoch before it went, so the last log of an earlier epoch could be missing too. `EpochEnds` finds that by what follows. From 3.6 on ZooKeeper logs a digest of its tree with each transaction, and
the import refuses if ours comes to differ at an election and never agrees again. A difference that was there before does not count, nor one that goes as a snapshot's own writes are replayed.
Without digests it refuses a version, or a count of children, that skips one.

**Cost.** The import sums a checksum of every node.

**Tests.** `ReplayTest`: `anUnreadableSnapshotThatTheLeaderSent...`, `aLogThatBeginsWithALateEpoch...`, `aDamagedSnapshotThatTheLogMakesUpFor...` and `aMissingLastLogOfAnEarlierEpochIsFoundByWhatFollows`. `ImportTest.aMissingLastLogIsFound...`.

**A file that only opened sessions** went unnoticed even if one of them later took a lock, which was then imported as a dead owner's. Reading the fix found that. An ephemeral that is created after an election,
by a session that the files neither begin nor end, is now a sign too (`ReplayTest.aMissingLogThatOnlyOpenedASessionIsFoundByItsLock`).

**The rest is inherent.** Take two histories. In one a leader logs the zxids 1 and 2, begins a new file, logs 3 there and dies, and that file is lost. In the other it dies after 2. In both the next leader then logs the same first write of its epoch.
The directories are the same byte for byte (`ReplayTest.aMissingLogOnWhichNothingDependsLeavesTheFilesOfASoundHistory`), since no file names the one before it, and none says where an epoch ended. The first must be refused, and the second is what every election leaves.
Nor does a running ensemble tell where an old epoch ended. `aMissingLastLogOfAnEarlierEpochIsFoundThoughNothingLaterDependsOnIt` stays, expected to fail.
With digests it takes a file that changed no node, or one after which nothing was logged. A node that is missing is not taken as a sign, since a snapshot that is taken under load gives the same.

**Attempts to break it.** Ensembles of 3.4.14, 3.5.10, 3.6.4, 3.7.2, 3.8.4 and 3.9.4 (with and without digests), and one that was upgraded from the first to the last, went through 9 to 20 epochs under multis, failed writes, quotas, TTLs, containers and reconfigs.
From each of their 2,739 snapshots, none was refused for its digests or versions. One was refused for a real gap within an epoch in a follower's log. [Another character set](bug-import-refused-another-character-set.md) did break it.
