# A node deleted or cut the only copy of a damaged file

2027-01-05 · current

**How it showed.** A lone node deleted a checkpoint with one flipped bit, and only then stopped. It cut off its last section if that was damaged. And an only voter deleted its whole order log if the store had a second member, which had neither a vote nor data.

**Cause.** Each file was repaired as it was read, before anything knew whether a peer had its contents.

**Fix.** A damaged checkpoint stays until a good one replaces it, or its partition has moved away. `WriteAheadLog` scans and repairs in two steps, and the only holder of the data takes the second once it has replayed its log.
A peer is a node that votes or holds data, not any member. A damaged order log is renamed to `damaged-order.log.*`, and deleted once the node has rejoined.

**Cost.** A lone node syncs no new write until it has replayed. It could not have acknowledged one before that in any case.

**Tests.** `DamagedDiskTest`.

**Attempts to break it.** Sound stores of one node and of three lost power or were killed some 2,000 times in virtual time, under load and at random syncs of their recovery. None refused to start, waited or lost a write.
