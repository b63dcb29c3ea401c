# A removal moved more onto the other nodes than their heaps held

2027-01-05 · current

**How it showed.** Nine nodes at a third of their heaps were shrunk to three. Those ran out of memory, and again at every start.

**Cause.** Neither the plan nor a copy looked at sizes.

**Fix.** Twice a second each node sends a `Capacity`: the size of each partition, and how much its heap and disk can hold. The leader and the command refuse a removal whose plan passes a node's mark, and the leader begins no other plan that would, such as one for new zones.
A full store can still replace a node, because a node may be filled as far as the fullest is already. Whatever the plan, a node copies nothing more for a move at 60% of its heap, or for a repair at 75%.

**Cost.** A new message, in format 0.3. Until an upgrade is confirmed only the nodes' own limits apply, and a removal that does not fit waits for a new node.

**Tests.** `RoomToMoveTest`. Its first run showed that the heap was counted only when an entry was applied, which many small copies outran.

**Attempts to break it.** [A replay was not held to the limit](bug-a-replay-overfilled-a-small-heap.md).
