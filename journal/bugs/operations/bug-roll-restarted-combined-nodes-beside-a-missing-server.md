# `roll` restarted combined nodes beside a missing server

2027-01-10 · current

**How it showed.** A model, testing the day's fixes, killed a fourth server beside three `combined` nodes. `roll` said that the others would wait, restarted all three, and only then failed. No session was lost.

**Cause.** Only the step for a server waited for missing ones, and a `combined` node is restarted as a store node.

**Fix.** A step waits if it stops a server, or a store node that a running server names. Nobody names a dead `combined` node, so that one is still restarted.

**Left.** Servers of 0.6 name no store node, so such `combined` nodes do not wait. To doubt them all would keep a dead one from being restarted.

**Test.** `RollTest.noCombinedNodeIsRestartedBesideAMissingServer`.
