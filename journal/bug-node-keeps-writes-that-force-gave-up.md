# A node that returns unwiped can keep writes that force-rejoin gave up

2027-01-05 · current

**This bug is open.**

**How it shows.** Two replicas have lost a section that only the third, which is down, still has. The operator forces them, and they go on without it. The third comes back without being wiped, though the command says to wipe it.
It answers reads with that write, and the others without.

**Cause.** A node notices that its peers have lost something only if their order logs differ. Here they are the same, and the skip is recorded nowhere.

**What was considered.** None of these was built.

- The nodes that skipped could keep a note, and tell the one that returns. But a node that has copied from them has no note, and cannot be told from one that has the write.
- They could trim the order log, so that the third must copy. But that takes whole files and up to 50 s, and it may return sooner.
- The leader could take the absent node out of those partitions before anything is skipped, so that it drops them as it replays the layouts. That looks right, and is the fix to try.
  It needs a new form of the layout, because every node holds the broadcast partition whatever the placement says.

**Test.** `OperatorTest.aNodeThatComesBackWithSectionsThatWereGivenUpByForceAnswersAsItsPeersDo`, which is expected to fail.
