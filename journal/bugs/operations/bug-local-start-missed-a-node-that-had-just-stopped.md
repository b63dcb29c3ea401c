# `local start` took a node that had just stopped for running

2027-01-05 · current

**How it showed.** `BadDiskTest.aFlippedBitStopsTheStoreAndItDestroysNothing` failed once. `local start` of a node with a damaged disk said that it was running but did not serve yet, and exited with 0.

**The cause,** by reading, since the node's log was not kept. The command checks that the process lives, and then whether any node is harmed. A node that stopped between the two counted as harmed, which ends the wait without an error.

**The fix.** It looks at the process once more before it returns. The window is too short to aim a test at, so that test remains the only one.
