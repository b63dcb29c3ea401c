# `force-rejoin` gave up a node that was only paused

2027-01-09 · current

**Found by** a model, testing the built-in store of 0.4.

**How it showed.** Two of three disks were empty, and the third node was paused for 3.7 s as the operator gave the force. All 100 acknowledged znodes were gone. The guide said that a force gives up only nodes that have been silent for 10 s.

**Cause.** Three parts each had their own idea of a lost node. The replicas waited for 10 s. The order log waited for 3 s, or half a second if the node had just started, and counted silence that came after the force. The identity did not wait at all.

**Fix.** `Force` decides once, for all three, which members are given up: those that had been silent for 10 s when the command came, and have not been heard since. The others are waited for, however long that takes. A node that has run for less than 10 s keeps the force until it has listened for so long. The command names the nodes that it does not hear.

**Not chosen.** To give a node up once its silence reaches 10 s, if it began before the force. That saves the operator a second command. But they decided on a `status` in which that node still served.

**What the fix uncovered.** Seeds 7 and 101 of `ForceAfterRandomLossesTest` then failed. Voters used to go ahead before a living learner had said what it knew. Now they waited, and a second force gave the learner's writes up.
They then elected a leader in term 2, which the lost history had had too. Raft takes two entries of one term and round for the same, so in one seed the learners hung, and in the other they answered from the lost history.
Our first guess was the identity, for the wiped learners also waited for most *members* though most voters served. We mended that, and the seed still failed. A node that joins by force now skips 10,000 to 20,000 terms.

**Cost.** An operator who forces within 10 s of a node's death must do so again. Five tests did that, and now wait first. Those that aim a fault at the moment of the force wait too, or they would aim at nothing.

**Tests.** `ForceTest`, and those two seeds.
