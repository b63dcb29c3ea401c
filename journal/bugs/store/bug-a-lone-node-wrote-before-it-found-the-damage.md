# A lone node wrote to its order log before it found a damaged file

2027-01-10 · current

**Found by** a model, [trying to break the store's start](../../experiments/breaking-the-new-start.md).

**How it showed.** A lone node with a corrupt checkpoint or log of sections is said to stop and change nothing. In 8 of 11 starts it had first changed its order log. No write was lost.

**Cause.** The order log is read sooner than the data. It then cut its torn end, and the node elected itself and committed the sign of its restart, while the other files were still being checked.

**Fix.** An only voter's order log changes no file until the node has loaded its checkpoints, scanned its sections and replayed all that it knows to be committed. What it appends meanwhile waits in memory, as it would for a slow disk. The log of sections has long done the same.

**Cost.** A lone node's first commit waits for one more tick of 50 ms and for the syncs of its election, which used to run beside the replay.

**What is left.** A node learns only from its election that its very last entries were committed. If the log of sections has lost just its end, and that held only their sections, the node may still find that afterwards.

**Test.** `DamagedDiskTest.aLoneNodeChangesNothingHoweverLateItFindsTheDamage`.

The same attempt saw one cold start with no write in 20 s, under a leader that could not load, on cores so busy that one JVM took 15 s to start. It did not come again in 16 starts, its logs were not kept, and we have no cause.
