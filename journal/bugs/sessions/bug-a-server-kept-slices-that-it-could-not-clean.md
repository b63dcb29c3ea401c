# A server kept slices that it could not clean

2027-01-05 · current

A client of FoundationDB reads from each shard's storage servers itself, so one server can be cut off from some nodes while all else works. The locks of the dead sessions in its slices
then stayed for as long as the cut lasted, though any other server could have deleted them. We showed this on the model store.

**Cause.** No tick reads a node, so the server seemed fit. It had a head start for its own share of the slices, and renewed the claim on any that it was busy with.

**Fix.** The timekeeper's handle notes reads that fail, or that a tick sent a second later has overtaken (`StuckReads`). While it has any, and other servers are alive, its expirer claims only slices that
everybody else has passed over. That also hands on the slice's containers, TTL nodes and trimming. If all servers are stuck, the scans go on.

**Cost.** After a failed read, a server's slices may be scanned up to half a second later, or by another server. Each cut-off server that holds a slice in turn can cost a lock about two seconds.

**Test.** `ExpiryClockTest.aServerThatAloneCannotReadNodesLeavesItsSlicesToOthers`, with reads that fail at once and after FoundationDB's 5 s.

**Attempts to break it.** By reading, it only delays claims, and so can expire nobody early. With every server made to give way, cleanups were under 0.3 s later. With a server killed as well, and syncs of 500 ms,
they went from T + 4.2 to T + 5.8 s, since nobody takes over a dead server's slices while giving way. We found nothing that would bring that about.
