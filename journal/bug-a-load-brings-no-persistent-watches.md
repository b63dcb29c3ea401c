# A persistent watch misses changes after a load

2027-01-06 · current

**How it shows.** A tester of the operator's tools moved a cluster to another store by a backup and a restore. A writer was back first, and created a node. A listener then listed its recursive watch, kept its session, and never heard of that node.

**The cause.** Neither a backup nor ZooKeeper's files hold subscriptions, so nothing is logged for a watch until its client lists it. A one-shot watch is compared with its node. A persistent one has only its log.

**The fix.** A load that brings live sessions leaves a mark, which every server's tail reads. While it is there, each change goes to the history of every persistent watch that could exist, as a starved writer's does.
A watch that is listed late has always been sent its history. The mark goes after two of the longest timeouts, which is 83 s. A transaction whose histories would be too large writes only the shared feed.

**The cost.** A new key, from format 3 on. For those 83 s a change writes a row for each ancestor, and every server reads it.

**Not chosen.** To end the session of each client that lists an unknown persistent watch would cost every cache its locks at a migration. To compare the subtree with the client's zxid names no deleted node. To put subscriptions into backups would not mend an import.

**What is left** is an event that the old service still owed. Take a node that was created and deleted just before the files were written, and a listener that had both events in one run and neither in the other. The files are the same, and so is all that the client sends.
Neither names the node, and to end the session would end every healthy listener's whose subtree has changed since its last request.

**After a disaster** a client that has only had events from after the backup keeps its session too. That cannot be fixed: no stock client moves its zxid at an event, so it sends the same bytes as one that had none.

**The tests.** `LoadTest`, from `aPersistentWatchHearsOfAChangeThatCameBeforeItsClientWasBack` on. `aPersistentWatchHearsOfAChangeThatItHadMissedBeforeTheLoad` is expected to fail.
