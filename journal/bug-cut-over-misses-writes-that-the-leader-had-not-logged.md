# A cut-over lost writes that ZooKeeper's leader had not logged yet

2027-01-05 · current

With the leader's disk stalled, the two followers acknowledged 20 writes. The import had 1 of them, and reported success.

**Cause.** The guide and the import took the leader's log to be whole. ZooKeeper commits on any majority.

**Fix.** The log must reach the leader's zxid from a moment when the other members were too few for a quorum, since every later write needs the followed server's log. The guide has a new step that
makes such a moment while ZooKeeper still serves: stop a minority, and wait for `Safe to stop ZooKeeper`. Without `--follow`, `--last-zxid` makes the same check.

The old steps may leave no time to see the followers gone. They are accepted if the leader went last and its zxid had been still for 100 ms. That rests on the operator's order for the last 20 ms: it would
miss a write that came in that time, was not logged by the leader, and was acknowledged by followers that were stopped at the same moment as the leader.

**Cost.** A busy ensemble that is stopped all at once is now refused, and must be started again. The cut-over under load in `FollowingImportTest` and `FullSizeCutOverTest` therefore takes the new step.

**Tests.** `FollowingImportTest.norWhenTheLogLacksWritesThatTheLeaderHasCommitted` and `LastWriteTest`.

**Attempts to break it.** Reading found only the gap that is named above. It is still open (`LastWriteTest.aWriteThatTheFollowersAcknowledgeAsTheyAllStopIsNotMissed`).
Refusing every cut-over that skips the new step would close it, and would refuse every script that was written for 0.2.
