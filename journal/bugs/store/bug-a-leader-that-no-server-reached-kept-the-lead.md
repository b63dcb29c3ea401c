# A leader that no server could reach kept the lead

2027-01-05 · current

**How it showed.** The leader was cut off from the servers, but not from its peers. Every write was refused until the cut healed, and `status` said that all was well.

**The cause.** Commits go only straight to the leader, and all the reasons for a handover were things that its peers can see.

**The fix.** Every client already asks every node for an echo four times a second. Each voter now counts the links on which those keep coming, and tells the others (`ClientCounts`).
A leader that lacks a third of the highest count for 1.25 s hands over, even to a slower node. A link that a node is too busy to read still counts, so overload moves nothing.
The lead only ever moves to a node that more clients reach, so servers that each miss another node cannot move it to and fro.

**The cost.** A new message between voters, sent only in the format 0.3. Writes still stop for about two seconds. If under a third of the links fail, the lead stays, and those servers send their clients elsewhere.

**The tests.** `HandoverTest.aLeaderThatItsPeersHearButItsClientsCannotUseHandsOver` and `twoClientsThatEachMissAnotherNodeMoveTheLeadOnlyOnce`.

**Attempts to break it.** If the first other voter's disk hung, the leader chose it again and again, and nothing ever committed. It now chooses the quickest disk. And `status` still promised to survive a failure while servers could not reach a follower,
and said that the store served after that failure, though no fresh read could succeed. Such a voter now says so to the operator, and is not counted. `HandoverTest` has a case for each.
