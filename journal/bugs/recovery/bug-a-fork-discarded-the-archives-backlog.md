# A fork discarded the archive's backlog

2027-01-09 · replaced in part by [The archive missed the changes after a move, and a second fork](bug-the-archive-missed-a-move-and-a-second-fork.md)

A model, testing the tools, stopped an archiver, wrote some nodes, and moved a lone store node's directory to another machine. That counts as a loss. The archiver then threw its whole backlog away, though all of it was from before the fork. A `force-rejoin` takes the same path.

**Cause.** At a fork the archiver began a new run at once, and a new run starts a new stream.

**Fix.** It first archives what the store has kept through the fork's zxid.

**Test.** `ForkedReadersTest.theArchiverFirstTakesItsBacklogFromBeforeTheFork`.

## The changes after the fork

That first fix still dropped all from the fork to the archiver's return, since no base came before them. And if the store had lost archived changes, the operator was told to run `--off`, which dropped them too.

**Fix.** The new run keeps the stream, and begins just before the first change after the fork. So the gap has only the history that the store lost. A fork rewrites no node, so the last base before it also serves the moments up to the next one, with that one's ancestry.
An archive that has lost changes ends, and marks its cursor as nobody's. A new directory then takes the backlog, under a new name for the stream.

**Not chosen.** To go on without a gap would let an undo bring back jobs that were consumed in the lost history.

**Cost.** None in formats. A reader of 0 in a cursor now has a meaning.

**What is left.** In a new directory, or after a fork in the format of 0.4, which raises counters outside the stream, `history` has those changes but no tree can be shown before the next base.
A store that has no cursor records nothing until an archiver comes. That is the new store of a planned move or a promotion, and one that was set back to before the archive began.

**Tests.** `ForkedReadersTest.andThoseBetweenTheForkAndItsReturn` and the two after it. On real processes, all 601 changes after a `force-rejoin` reached the archive in either way, and in the first an undo brought 300 nodes back.
