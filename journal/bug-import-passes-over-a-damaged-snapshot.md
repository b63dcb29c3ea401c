# An import passed over a damaged snapshot, or a missing last log

2027-01-05 · current

A member that is sent a snapshot has no log of the writes in it. If that snapshot was unreadable and the next logged write began an epoch, the gap was excused. So was a missing snapshot before such a write.
And a damaged snapshot left its sessions in the tree that an older one was then read into.

**Fix.** The zxid of each snapshot that is passed over must be in the log. With no snapshot the log must begin at the first zxid. Each snapshot is read into a tree of its own.

A missing last log leaves the very files of a server that had stopped earlier, so no reader can tell. `--last-zxid` brings in that knowledge, and `--follow` gets it from the leader.
The same holds for the last log of an epoch after the newest snapshot, which nothing checks: a zxid does not tell how far the epoch before it went.

**Tests.** `ReplayTest`: `anUnreadableSnapshotThatTheLeaderSent...`, `aLogThatBeginsWithALateEpoch...` and `aDamagedSnapshotThatTheLogMakesUpFor...`. `ImportTest.aMissingLastLogIsFound...`.

**Attempts to break it.** The missing end of an earlier epoch is still open (`ReplayTest.aMissingLastLogOfAnEarlierEpochIsFound`).
From 3.6 on ZooKeeper logs a digest of its tree with each transaction, which could show it. That has not been tried, and a false mismatch would refuse a sound import.
