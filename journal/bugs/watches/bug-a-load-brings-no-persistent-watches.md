# A persistent watch misses changes after a load

2027-01-06 · replaced by [Sessions were served across a gap in their events](bug-sessions-were-served-across-a-gap.md)

**How it shows.** A tester of the operator's tools moved a cluster to another store by a backup and a restore. A writer was back first, and created a node. A listener then listed its recursive watch, kept its session, and never heard of that node.

**The cause.** Neither a backup nor ZooKeeper's files hold subscriptions, so nothing is logged for a watch until its client lists it. A one-shot watch is compared with its node. A persistent one has only its log.

**Not fixed.** To end the session of each client that lists an unknown persistent watch would cost every cache its locks at a migration. To compare the subtree with the client's zxid names no deleted node.

**A failed attempt.** For 83 s after a load, we logged each change for every persistent watch that could exist. The listener then heard of the node. But a tester's plain writes, 5,000 a second, filled a store of 512 MB in that time, and a listener was expired for what they had logged.
That is worse just after a cut-over, so we took it out.

**Why no small fix is left.** Until a client lists its watch, a server that was loaded from ZooKeeper's files cannot know which changes it will be owed. It must log all of them, which is that attempt, or hold up all writes until every loaded session is back or has expired, or end the listener's session.
To end only those whose subtree has changed would still cost each cache of a busy subtree its locks, at a move that ZooKeeper's own rule lets it survive.
A backup could carry persistent subscriptions, which mends a move but not an import. That was not tried. It takes a new kind of record, which a live backup's change log must follow too, and a restore that registers each watch before the first write.

**After a disaster** a client that has only had events from after the backup keeps its session too. That cannot be fixed: no stock client moves its zxid at an event, so it sends the same bytes as one that had none.

**The test.** `LoadTest.aPersistentWatchHearsOfAChangeThatCameBeforeItsClientWasBack` is expected to fail.
