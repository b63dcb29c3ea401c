# A fork discarded the archive's backlog

2027-01-09 · current

A model, testing the tools, stopped an archiver, wrote some nodes, and moved a lone store node's directory to another machine. That counts as a loss. The archiver then threw its whole backlog away, though all of it was from before the fork. A `force-rejoin` takes the same path.

**Cause.** At a fork the archiver began a new run at once, and a new run starts a new stream.

**Fix.** It first archives what the store has kept through the fork's zxid.

**What is left.** The changes between the fork and the archiver's return lie in the gap, since no base comes before them. So start the archiver together with the servers.

**Test.** `ForkedReadersTest.theArchiverFirstTakesItsBacklogFromBeforeTheFork`.
