# A following import counted a quorum by an old list of members

2027-01-06 · current

**How it showed.** A tester of the operator's tools changed an ensemble's members by a rolling restart, and then followed the guide. The import said that it was safe to stop ZooKeeper while the others still had a quorum,
and cut over without 27 of 42 acknowledged creates.

**Cause.** [The watch on the ensemble](bug-cut-over-misses-the-death-of-the-followed-leader.md) took the members from `/zookeeper/config`. Only a reconfig changes that node, and ZooKeeper has those off by default.

**Fix.** `Membership` reads the `zoo.cfg` that the followed server's process was started with. A file that has changed since counts only if the node agrees with it, as after a reconfig.
Without a certain list any others may be a quorum, so the import says that it does not know them, and cuts over only on a zxid from the operator.

**Attempts to break it.** A tester lost writes with an edit that changed only a member's host, and with a file that was moved into place with its old time. Hosts and weights are now compared, and the inode's time counts. The next lost them with a file that had been put back to the node's old list, so the node now vouches only for a file that a reconfig has named. A swapped link to a whole directory went unseen [until 0.6](../../decisions/migration/cutting-over-on-evidence.md).

**Cost.** If the import cannot see the process, or ZooKeeper is embedded in another program, the operator must now name the file.

**Tests.** `FollowingImportTest.itIsNotSafeToStopForMembersThatOnlyTheConfigNodeStillLists` and `aConfigurationThatHasChangedSinceTheStartIsBelievedOnlyIfItIsNamed`, on a real ensemble; `EnsembleConfigTest`.
