# Sets filled FoundationDB for good

2027-01-09 · current

A model, testing on FoundationDB, made 7,200 sets of one byte under long paths, and deleted the nodes. 58 MB stayed in use, and the small store refused creates with an empty tree.

**Cause.** Each set leaves a record with its node's key. Only a later set in the same stripe, of 4,096, removed old ones.

**Fix.** Each process takes a version, waits the 20 s for which records are kept, and trims every stripe that has older ones (`CountSweep`). That also frees what 0.4 and dead servers have left, which a list of each writer's own stripes would not.
A hash in place of the key would only have made the leak smaller, and 0.4 compares whole keys.

**Cost.** For each process and pass, 128 small reads if all stripes have been used and are clean, and up to 4,096 reads and commits if all are busy.

**Test.** `DerivedStoreTest.theSweepTrimsThoseThatNoWriterFollowsOnceTheyAreOld`.
