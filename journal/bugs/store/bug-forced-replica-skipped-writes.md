# A forced replica skipped writes that a paused peer had

2027-01-05 · current, but [one rule](bug-force-rejoin-gave-up-a-paused-node.md) now says who is given up

**How it showed.** After `force-rejoin` with sound disks, the survivor paused for 2 s while the forced node caught up. That node passed over acknowledged writes, and served without them.

**Cause.** "No peer has this section" meant "every peer that is heard now has denied it", which is true of none.

**Fix.** `Witnesses` notes who was alive in the 10 s before the force, or has been since. A section is skipped only while all of those are heard and have loaded their checkpoints.
A denial ends when its peer goes quiet, an answer that merely repeats a late one is no denial, and partitions that a peer can replace are copied first.

**Cost.** If a witness dies for good during the catching up, the operator must force again. A skip can wait for 10 s.

**Test.** `CatchingUpTest.aForcedReplicaPassesOverNoWriteThatAnAbsentPeerHas`.

**Attempts to break it.** Stores of three to six nodes lost their sections, were forced, and had nodes crash as the missing one came back. In 16 runs all replicas ended up alike, [now that a skip is recorded](bug-node-keeps-writes-that-force-gave-up.md).
