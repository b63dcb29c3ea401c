# Deletes of long paths got past the second mark

2027-01-05 · current

**How it showed.** A client filled a store with nodes on paths of 8 kB, watched them and their parent, and deleted them. The data rose from 45% of the heap to 78%, and no delete was refused.

**Cause.** A node was rated at three copies of its path, as its keys have. But the store keeps a group's name once, so the node frees one copy, and its two events leave two.

**Fix.** A delete frees what the store keeps: 200 bytes, the path and the name, and the path again for an ephemeral.

**Cost.** Such deletes were put off past the second mark, until [their two events came to share one path](../sessions/bug-an-overfull-store-kept-locks.md).

**Test.** `OverfullStoreTest.deletesOfNodesWithLongPathsAddLittle`.
