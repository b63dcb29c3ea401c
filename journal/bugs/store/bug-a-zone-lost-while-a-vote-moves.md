# Losing a zone while a vote moves stops the store

2027-01-05 · current

**How it showed.** A voter was removed, and its vote passed to another node of its zone. If that zone was lost in the second or two between the two steps, the store did not serve until one of those nodes was back. Nothing was lost.

**Cause.** Voters changed one at a time, adding first. So that zone then had two of four, and the other two were no majority.

**Fix.** The two now share one vote for that time, which counts only when both agree (`Electorate`). That is Raft's joint consensus, for one seat: a quorum is a majority of the old voters and also of the new ones.
Commits, elections, the leader's own check, clients' polls and `status` all ask that class. A rejoin already heard enough of each of several sets of voters, and is given both.
From such a layout the leader steps only to the old voters or the new, whatever the plan is by then, since a majority of any others could miss the two with whole votes.

**Cost.** A mark in the list of voters, in format 0.3. Until an upgrade is confirmed, voters change as they did. Two votes now pass one after the other, in as many steps as before.

**Not chosen.**

- A detour through five voters begins with four too, and four voters in three zones always have two in one. Removing first leaves two, and then either of two zones is fatal.
- A shorter pause between the steps makes it rarer, but does not end it.
- A casting vote for one of the four needs no mark, but that voter and the new one would miss a majority of the old three.
- Telling the pair from the members' zones needs no mark either, but a zone or a plan can change between two layouts, and the quorums with it.

**Tests.** `ZoneTest.anyZoneMayBeLostWhileAVotePassesBetweenTwoNodesOfOne`. For safety, `MembershipTrapsTest.aVoterWithAnOldDiskDoesNotTrustTheTwoThatShareAVote`, and cases in `VoterChangeTest`, `ReadIndexTest` and `RebalancingTest`.

**Attempts to break it.** It held in 800 simulated runs with 3,300 shared votes, an eighth of them called off. They had cuts within half a millisecond of a change of voters, old and empty disks, clean stops, changes of zone and unconfirmed upgrades, on three and five voters.
With the quorum of the old voters left out, the same search found a fork or a stale read in 11 runs of 196.
