# A forfeit that committed late left no copy of a partition

2027-01-06 · current

**How it showed.** A tester who attacked [the fix that names the lost writes](bug-node-keeps-writes-that-force-gave-up.md) found it, on real processes and with a fuzzer. It was never released.
Two nodes had lost their sections and were forced. The follower failed just as the leader appended the `Forfeit`. The third node came back with the writes, the leader fetched them, and both wrote checkpoints.
When there was a majority again the old entry committed, and every copy of its partitions was void. That lost far more than the force had given up.

**Cause.** A forfeit voids each copy from between its first bundle and itself, so it relies on an older one. Nothing kept that one until the entry was decided.

**Fix.** The leader first commits a notice. While that is open, a node that has it replaces no checkpoint, and so keeps its sections, and does not trim its order log. The next layout or the next term closes it.
The forfeit can only be that next layout. It is made only if a replica asks again that has the notice on its disk, lacks the writes, and has a checkpoint from which its order log goes on. That replica therefore has a usable copy when the forfeit commits, across any restart.
If nobody asks for a second, the leader closes the notice. And no node trims its order log for checkpoints from before a forfeit, since those may be void.

**Cost.** A forfeit takes two entries, and no checkpoint or copy begins between them, or until a leader is back. The unreleased `AskForfeit` has a new field. Version 0.2 passes over a notice as it does a forfeit.
Until the forced replicas have written new checkpoints, that one copy may be the only one. If its disk is lost too, `status` says that no copy is left.

**Not chosen.** To keep checkpoints only while the forfeit itself is in the log misses a replica that asked and never got the entry, and a leader need not be a replica.
For the replica to remember that it has asked would take a new file, and a rule for when a delayed request has lapsed.

**Tests.** `ForcedSkipTest.aForfeitThatCommitsLateLeavesACopyOfEveryPartition`, and `checkpointsGoOnIfTheWritesTurnUpInTheMomentOfTheForce` for a notice that nothing follows.

**Two leads that came to nothing.** Both came from reading and fuzzing this fix.

- *A full disk might hold a notice open,* and so block the checkpoint that would make room. In virtual time, one or both forced nodes ran short of room at 20 moments of a force, 360 runs in all. No notice stayed open.
  A node that is out of room for sections still logs the order, so it learns of the notice. One that cannot do that stops, and asks no more. Each store served once it had room, and a new force if a node had stopped.
- *Seed 617 of `ForceAfterRandomLossesTest` needs three forces,* where that test allows two. It wipes two voters and loses the third, which makes three waits: for the identity, for the silent voter, and for the writes that only learners know of.
  `status` names each, and the last takes a force of its own on purpose (`Rejoin.force`). Given three, the seed passes. The test's limit is unchanged.
  How many it takes varies: at another seed the same losses needed one force, after which a learner stopped and asked to be wiped.
