# Copies guessed their counters, and set them last

2027-01-10 · current

**Found by** two models, one testing the operator's tools and one reviewing the code.

**How it showed.** A producer beside a `tree load` got 172 names of jobs that were still to come, and the advice to give `--overwrite` then destroyed its jobs. A copy of 25,000 children named by ids went on at 9,997,622,420, and `export` refused the cluster. A load of only some jobs left their queue's counter at zero, so that new jobs sorted first and then failed with `NODEEXISTS`.

**Cause.** `Copy` raised a counter at its very end, only for parents that it copied, and past each name that ended in ten digits, measured from the last raise. It also missed a cluster's offset of names unless that had lost versions too.

**Fix.** [A copy has its counter from the start](../../decisions/operations/a-copy-has-its-counter-from-the-start.md), and each child carries its parent's.

**The other users of ten digits.** Where a wrong guess changed data or an answer, `SequentialName.isBelow` now asks the parent's counter.

| Place | What it did | Now |
|---|---|---|
| A restore, a forced promotion | Dropped an ephemeral named by a time or an id at once. | Only a place in a queue goes. |
| `export` | Left out its session. | The same. |
| `restore FILE --path` | Raised its parent by a margin, or kept its children back. | Only for a job. |
| `inspect lock`, `lock evict`, an archive's locks | Took plain ephemeral locks for a queue. | A contender is below the counter. Names of no recipe must also rise with their czxids, and the newest must be just below the counter. |
| Watches, conflicts, shedding, the grace period, Curator's places, a standby's pace | Cost only time, or also need Curator's mark. | Unchanged. |
| The archive's undo | Compares with the counter already. | Unchanged. |

Ephemerals that a program has numbered in order, below a counter that has moved since, still pass for a queue. Nothing stored tells them apart, and the answer says that it is a guess.
The proof: under a new parent, two sequential creates of `shard-` leave `shard-0000000000` and `shard-0000000001`, and so do two plain creates of those names. Every create adds to the counter, so both histories leave the same keys and values. Only a flag on each node would differ. That is a new format, which adds to every lock's create, and says nothing of nodes from before it or from ZooKeeper. `InspectorTest.soAreThoseThatAProgramHasNumberedAsItsCounterWould` is expected to fail.

**Tests.** `TreeCommandsTest`, from `aQueueThatGrowsWhileItIsCopiedGoesOnAfterItsLastChild` to `aDrainedQueueThatDiffersStillGetsItsCounter`, and `DumpCountersTest`, `WithoutClientsTest` and `InspectorTest.ephemeralsWhoseNumbersNoCounterGaveAreLocksOfTheirOwn`.
