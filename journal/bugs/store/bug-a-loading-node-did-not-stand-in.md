# A loading node did not stand in for a hung peer

2027-01-10 · current

A model, testing recovery on real processes, made one node slow to load its checkpoints, and then hung a second node's log. No write committed for the 20 s that it watched, in four runs of four. Nothing was lost, and no release had this.

**Cause.** Since [the scan keeps step with the replay](../../decisions/store/replaying-on-every-core.md), a node votes and logs only after its load, unless the store waits for it. It took that to mean no leader, or a peer that is silent or has no data. A peer whose disk hangs is neither.

**Fix.** A peer now counts only if it helps to commit (`GossipView.helpsToCommit`). It must have rejoined, both its logs must take writes, clients must reach it, and the leader must hear it. To hurry without need costs only a second reading of the log.

**Cost.** A hang takes 2 s to show, and the node then waits half a second and reads the rest of its log. Before the scan kept step, it had read that log by then.

**Not chosen.** To hurry whenever the scan stands still. It does so through every large load, and it does not through a slow replay.

**Test.** `ReplayTest.aNodeThatIsSlowToLoadStandsInForAPeerWhoseLogHangs`, for each of the two logs. A peer that is out of reach has no test.
