# A read that outlasted its version was tried for ever

2027-01-05 · current

**How it showed.** `getAllChildrenNumber` of 90,000 nodes, with trips of 15 ms to the store, had no answer in a minute.

**The cause.** `BulkReader` asks for 256 nodes at a time. That took over the 5 s for which a version lasts, and it then began again, without limit.

**The fix.** A read that has outlasted a version asks for 2,048 at a time. One that outlasts three is refused with `BADARGUMENTS`, like one that is too large. Failures during an outage do not count.

**The cost.** On a store that is hundreds of milliseconds away, a large count is refused where ZooKeeper would answer it.

**The test.** `StarvationTest.aCountThatOutlastsItsVersionIsHurriedOrElseRefused`.
