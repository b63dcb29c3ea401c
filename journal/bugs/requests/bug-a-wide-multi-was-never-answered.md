# A multi over thousands of live nodes was never answered

2027-01-05 · current

**How it showed.** One multi deleted 6,000 nodes, each of which others set about once in ten seconds. It had no answer after a minute, with no fault. ZooKeeper takes 0.2 s.

**The cause.** Each aborted attempt marked only the nodes that had changed during it. Marks lapse after 10 s, so they lapsed as fast as they were added, and some unmarked node changed in every attempt.

**The fix.** A request that is at the owner of the colocated nodes, and is still aborted by a node that is not among them, marks all the nodes that it could lose to. The marks that it already has are renewed with those.
`MarkWriter` used to drop half of the marks that did not fit, and now writes them in parts, as it does if they conflict.

**The cost.** For ten seconds after such a multi, the other writers of its nodes all go through one loop.

**The test.** `StarvationTest.aMultiOverThousandsOfNodesSucceedsThoughEachIsWrittenNowAndThen`.
