# A standby filled up in plain use, or was blocked by a stray key

2027-01-09 · current

**It filled up.** A model, testing the standby, let 17,920 TTL nodes come and go. The primary held 0 MB, and the standby 122 MB. Each left a candidate for the reaper, which never runs under the import lock.
The standby now removes a node's candidate with the node, and a node that is made anew in the same transaction leaves its own afterwards. To let the reaper run would have changed the tree. A standby of 0.4 loses its old ones when it is copied again.
It costs one key for each such delete. `StandbyBacklogTest.containersAndTtlNodesThatHaveEndedLeaveNothingBehind` shows it.

**It was blocked.** A model, testing on FoundationDB, ran a command with another prefix there. That left a header, which passed for a neighbour, so the promotion could not raise the version.
A bare header now counts for nothing, and the refusal names the neighbour's key. We rejected letting only servers and loads claim a prefix, since that would leave the headers that exist.
The price is that a tree which has no data yet may have its zxids raised, as one that starts a moment later always could. A real neighbour that comes after the standby's start still blocks its promotion. `FoundationDbStandbyTest` shows it.
