# A persistent watch misses changes after a load

2027-01-06 · current

**How it shows.** A tester of the operator's tools moved a cluster to another store by a backup and a restore. A writer was back first, and created a node. A listener then listed its recursive watch, kept its session, and never heard of that node.

**The cause.** Neither a backup nor ZooKeeper's files hold subscriptions, so nothing is logged for a watch until its client lists it. A one-shot watch is compared with its node. A persistent one has only its log.

**Not fixed.** To end the session of each client that lists an unknown persistent watch would cost every cache its locks at a migration. To compare the subtree with the client's zxid names no deleted node.

**A failed attempt.** For 83 s after a load, we logged each change for every persistent watch that could exist. The listener then heard of the node. But a tester's plain writes, 5,000 a second, filled a store of 512 MB in that time, and a listener was expired for what they had logged.
That is worse just after a cut-over, so we took it out. Still to try: put persistent subscriptions into backups, which mends a move but not an import.

**After a disaster** a client that has only had events from after the backup keeps its session too. That cannot be fixed: no stock client moves its zxid at an event, so it sends the same bytes as one that had none.

**The test.** `LoadTest.aPersistentWatchHearsOfAChangeThatCameBeforeItsClientWasBack` is expected to fail.
