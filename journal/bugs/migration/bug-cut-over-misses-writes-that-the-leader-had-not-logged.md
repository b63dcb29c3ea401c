# A cut-over lost writes that ZooKeeper's leader had not logged yet

2027-01-05 · current

With the leader's disk stalled, the two followers acknowledged 20 writes. The import had 1 of them, and reported success.

**Cause.** The guide and the import took the leader's log to be whole. ZooKeeper commits on any majority.

**Fix.** The log must reach the leader's zxid from a moment when the other members were too few for a quorum, since every later write needs the followed server's log. The guide has a new step that
makes such a moment while ZooKeeper still serves: stop a minority, and wait for `Safe to stop ZooKeeper`. Without `--follow`, `--last-zxid` makes the same check.

**A first fix left a gap.** For the old steps it also accepted a leader that went last, and whose zxid had been still for 100 ms. That missed a write which came after the last look, was not logged by the leader,
and was acknowledged by followers that stopped with it. No look can tell such an ensemble from an idle one, so that rule is gone.

The old steps still work if they stop the members one by one. The import counts the followed server's threads every 20 ms, and looks at the members as soon as some have ended, as those for a peer do.
That only says when to look: the proof is the same as with the new step.

**Cost.** An ensemble that is stopped all at once is now refused, and must be started again. The cut-over under load in `FollowingImportTest` and `FullSizeCutOverTest` therefore takes the new step.

**Tests.** `FollowingImportTest.norWhenTheLogLacksWritesThatTheLeaderHasCommitted` and `LastWriteTest`. Stopping one by one depends on real time, and was only tried by hand.
