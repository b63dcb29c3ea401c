# An expiry for a gap gave a lock two holders

2027-01-09 · replaced in part by [A move copies the watch rows](../../decisions/migration/a-move-copies-the-watch-rows.md)

**Who found it.** A model testing Curator, after [sessions were no longer served across a gap](bug-sessions-were-served-across-a-gap.md). 0.4 did not have it.

**How it showed.** A lock's waiter also had a cache of a missing node, and somebody created a sibling of that. After a planned move its session was given up. It opened a new one, took the lock with its old node, and the next waiter took it too.

**The causes.**

| Cause | Fix |
|---|---|
| The server hung up at once. Curator opens a new session T later, and the old nodes stay for longer. | The password is withheld and the connection dismissed, just as [at an eviction](../sessions/bug-a-client-was-told-expired-before-its-nodes-were-gone.md). There is one way to take a session now. |
| A move brought no subscriptions and no logs, so any trace of a change in the tree had to count as a gap. | A backup that sees no server takes each session's persistent watches and unconfirmed events (`Listeners`). A planned move loads them as a folded log. |
| `GapSearch` counted changes that were owed to nobody. | It passes over a set under an ACL that has always hidden it, and over the children of a parent that has never lost one. |

**Other options.** To copy the logs' rows fails between stores, whose versionstamps differ. To log every change for a while after a load [filled the store](bug-a-load-brings-no-persistent-watches.md).

**The cost.** Such a backup reads the shared feed and each listener's log, and grows by up to 6 MB, in equal shares. An owner is hung up on 4 s later.

**What is left.**

- A listener still expires at a move if it lacks events beyond its share, or one with an ACL of over 512 bytes. One with over 1,000 persistent watches is left to `GapSearch`.
- ZooKeeper's files name no watch. After an import a sibling still counts, if its parent has ever lost a child: the tree cannot tell that from a node that came and went.
- [Few one-shot watches are taken along](../migration/bug-a-move-hid-a-node-that-came-and-went.md), since there may be millions. Any other on a missing node misses a create and delete before its client is back. To expire it on the same evidence would cost locks for siblings again.
- If the server drains or dies within those 4 s, Curator can still meet its old node.

**The tests.** `EventRetentionTest.andItsNodesAreGoneWithinATimeoutOfTheHangUp`, and `LoadedWatchTest` from `neitherAHiddenSetNorAFirstSiblingIsAGap` on.
