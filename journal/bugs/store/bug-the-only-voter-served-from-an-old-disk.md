# The only voter served from an old disk

2027-01-05 · current

**How it showed.** A store had grown from one node to two, so it still had one voter. That node came back with an old disk, and said that acknowledged znodes did not exist.
The other, which had the true log, stopped and told the operator to wipe it.

**Cause.** `Rejoin` waited for every member's answer, but took its floor only from other voters, and there were none.

**Fix.** While there is no leader, a node does not rejoin if any member's report names a committed entry past the voters' logs, or if it is the only voter and a later layout than its log's is known.
That holds for any number of voters, so three old disks beside one learner wait too. Only *committed* entries count: a leader sends before it syncs, so after an ordinary crash
a learner's log is often the longer. The node waits, and promises nothing, so no learner can be elected by it or made to stop. `force-rejoin` gives the writes up.

**Tests.** `GrowingFromOneNodeTest.theOnlyVoterWaitsIfItsLearnerKnowsOfWritesThatItsDiskLacks` and `OperatorTest.votersWhoseDisksAreAllOldWaitIfALearnerKnowsBetter`.

**Cost.** None. The reports had the committed position already.

**Attempts to break it.** Any force also ended this wait, before anybody could have seen it: one that was meant for a lost voter, or the confirmation that a founder needs at each start,
if a script gave it at once. The learner with the true log then stopped. Now only a force that comes during this wait gives the writes up, a forced founder first listens for 1.25 s,
and if it hears all its seeds the force only confirms (`OperatorTest.aForceForALostVoterDoesNotGiveUpWhatALearnerKnows`, `GrowingFromOneNodeTest.aPromptConfirmationGivesUpNoWrites`).
