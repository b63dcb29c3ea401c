# `force-rejoin` did not end some waits

2027-01-05 · current, but [one rule](bug-force-rejoin-gave-up-a-paused-node.md) now says who is given up

**How it showed.** With one machine gone and a second disk empty, that node waited for the cluster's identity whatever was forced. So did an only voter whose learner was gone.
And two restarted voters went on catching up with a third that had answered them and then died.

**Cause.** A force reached only a node that had confirmed its identity. And a survey's answer was kept for ever.

**Fix.** A forced node takes the only id that it hears, stops waiting for its seeds, and passes the force on to its order log. That waits for the answers of the peers that it can hear, or it would join on none.
A force also drops the answer of a node that has said nothing since before it, for 3 s. One that has answered since is kept however long it then pauses: forgetting living nodes' answers [lost writes once](../../decisions/store/consensus.md#wrong-guesses).

**Tests.** `OperatorTest.oneForceEndsTheWaitOfAnEmptyDiskBesideALostNode`, `aForceEndsTheWaitOfAnOnlyVoterForALostLearner` and `RejoinTest.aForceGivesUpTheLogOfAPeerThatAnsweredAndThenDied`.

**Cost.** None.

**Attempts to break it.** It held in some 750 random runs of old, empty and lost disks during resizes. In 15 a partition never came back. In the two that we traced, every copy of it had been lost, put back or wiped.
