# Heavy multis on contended nodes stalled everybody

2027-01-05 · current

**How it showed.** 60 sessions each repeated a multi with one sequential create, under a contended parent of its own, and 750 checks of nodes with long ACLs. An honest client waited for over 40 s.

**The cause.** A multi that outweighs its allowance may read alone, with the server's whole share for a read. On the bulk loop those take turns in one queue. But each contended node has a queue
of its own at its owner, so sixty of them took that share at once, and filled the heap.

**The fix.** A multi that must read alone first waits for a turn, of which a server has one. Meanwhile it is in no node's queue. It looks at its session before it reads anything else, so a copy that was sent twice, or whose session has ended, costs nothing.

**The cost.** Such a multi makes one more trip to the store.

**The test.** `BoundedWorkTest.multisThatEachReadMuchTakeTurnsThoughTheyHaveDifferentOwners`.
