# A create of a busy lock node was never answered

2027-01-05 · current

**How it showed.** One client created and deleted `/lock` in a loop. Another, whose server was 10 ms further from the store, got neither the node nor `NODEEXISTS` in a minute and 1,541 conflicts.

**The cause.** The only remedy for conflicts is a mark on a node that was seen to change, and this node took its mark with it each time.

**The fix.** A request that has been aborted three times, and finds no rival's write on a node that was there all along, marks the parent of each node that may have come or gone. The parent's `pzxid` tells which those are.
All creates and deletes under it then go to one owner. One lost race marks nothing, since that is how every `ensurePath` ends.

**The cost.** That parent's children are created and deleted by one loop for as long as they keep it busy.

**The test.** `StarvationTest.aNodeThatKeepsComingAndGoingStarvesNoDistantWriter`.

**Attempts to break it.** Two kinds of write still starved: one of a node that a multi kept replacing, which was marked in vain, and one below three levels that came and went together. A node that is new since the aborted attempt is now never marked,
and the mark goes on the nearest ancestor that has stayed. The fix had also sent a busy directory's plain creates to one owner for good, whenever new watchers aborted one twice. It now takes three aborts, of which watchers can cause only two.
`StarvationTest` has a case for each.
