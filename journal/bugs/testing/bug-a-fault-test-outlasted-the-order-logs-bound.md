# A fault test outlasted the order log's bound

2027-01-11 · current

**Who found it.** A whole test run, after changes to a copy's pieces had given the fixed seeds other runs. `ONLY_CHECKPOINT_LOST` failed with seed 2 and five copies: no commit came for 4 s.

**The cause.** That fault stops the checkpoints of all replicas but one, and demands commits for a random 8 to 12 s. The order log may hold 2 MB that no majority has checkpointed, and this run's load added 180 kB a second.
We printed its size: it rose evenly, and commits stopped when it reached the bound, after about 11 s. [That stop is meant](../store/bug-a-slow-node-filled-its-disk.md), since the heap would fill next. The test had passed only because no run had drawn both a quick network and a long time.

**The fix** is in the test. Its seeds, times and load are the same. It still demands commits for the first 8 s. After that they may stop only if the leader says that its order log is full, and the kills and the check of the history follow as before.
