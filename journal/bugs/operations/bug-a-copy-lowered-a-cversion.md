# A copy lowered a cversion

2027-01-10 · current

**Found by** a model, testing the fixes of the data tools.

**How it showed.** A client read a queue while `tree cp` filled it. Its cversion fell 31 times, and 15 values each stood for two lists of children. Batches that ran side by side also took the count of deleted children below zero. By reading, a drained queue that a recipe had made anew as a container got no counter, since it differed. No release had these.

**Cause.** To keep a copy's counter exact, each child was taken off it again.

**Fix.** [Counters only rise](../../decisions/operations/a-copy-has-its-counter-from-the-start.md), and a node that differs gets its counter too.

**Cost.** A large queue's copy skips up to one name for each job.

**Not chosen.** Raising a parent only past its highest job at first. A producer would get the names of consumed jobs again.

**Tests.** `TreeCommandsTest.theCversionOfACopyNeverFalls` and `aDrainedQueueThatDiffersStillGetsItsCounter`.
