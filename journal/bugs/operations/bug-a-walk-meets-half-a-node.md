# A walk of the tree threw at a node that was being deleted

2027-01-09 · current

The simulator found it, with `--readers` and seed 150, in a promotion's comparison. `du` and each server's estimate of the tree's size use the same walk, so by reading it could end a server.

**Cause.** A store may cut a page short, and `SubtreeWalk` reads the rest at a later version. If the node had gone by then, it decoded an identity without data.

**Fix.** Such a node counts as gone. The walk promises only the nodes that are there throughout, so this costs nothing. To read the whole node again could go on for ever with a store that keeps cutting.

**Test.** `SubtreeWalkTest`.
