# The key layout

`Keyspace` has the table of keys. This is why it looks as it does.

**The problem.** A node's Stat has three zxids, and a value can take only one stamp. A create must
not conflict with its siblings or with a setData of its parent. A read of a node should be one
lookup. And fdb-zk, with eleven keys a node and counters that every create rewrites, made 83
sequential creates a second (measured before the project began).

**The rule.** What changes for different reasons has different keys. What is read together lies
together in one *group*, which a store keeps in one place. So a node is one scan, and a transaction
conflicts only on the keys that its decision used (`Nodes.Aspect`).

| choice | instead of | why |
|---|---|---|
| A group is everything before a key's first zero byte. | A tuple encoding, or a length prefix. | No path has a zero byte, so "/a", "/a b" and "/a/x" stay apart with no escaping, and keys stay readable. |
| Identity and content are two keys. | One key, with czxid as an offset from mzxid. | That is smaller, but every setData of a directory would abort the creates under it. |
| Children created and children deleted are two counters, each changed by atomic add. | One packed counter. | The sequential suffix is the first alone, so deletes do not abort sequential creates, and need not go to their owner. `numChildren` and `cversion` both follow from the two. |
| A leaf has no counters and no pzxid. | Writing zeros. | A small node is two keys and one in its parent's list. |
| Data up to 16 kB lie with the Stat; more goes in chunks. | All in chunks, or 100 kB inline. | The fleet's values end at 16 kB, so they take one round trip, and `exists` on a 1 MB node stays cheap. |
| A session's log, bell, state and receipt are adjacent, in that order. | An "expired" entry at the end of the log. | One scan from the cursor got the new entries *and* the state. (Since [feeds](feeds.md) no step reads either, and they have separate groups.) The promise *final* then does not depend on a log that cleanup removes. |
| The heartbeat key is the expiry index. | An index ordered by deadline. | That needs a clear and a set for each heartbeat, and the old key to clear. Scanning all 60,000 rows once a second is cheaper, and a heartbeat stays one blind write. |
| "/", "/zookeeper" and its two children are defaults in code. | Creating them at first start. | An empty store is a valid tree, and no server has a first-start step to race on. |

**Paths are in their keys**, so a path has at most 8,192 bytes where ZooKeeper allows a megabyte. A
hash of the path would lift that, at the price of unreadable keys and a cryptographic hash for each
access. No application that we know of comes near. A multi of long paths can still pass the store's
10 MB, and is then refused alone.

**A wrong guess.** The version began inside the content's value. It is now a counter of its own: see
[hot keys](hot-keys.md).

**A worse one.** A session's jobs depended on its state and receipt, which lie beside its log. The
built-in store knows a stamped key only by its group, so every event for the session aborted them.
A session that watched one busy node could not write, could not reconnect, and *could not be
expired*. The shared log's trimming had the same flaw. The layer's tests missed it because their
store has exact conflicts. Moving the state would have cost every step a second scan. Instead those
transactions all read and clear a *turn*: a key that is never there, in a group of its own. For the
same reason a set clears old chunks one by one, not as a range. `BusyNeighbourTest` runs on a store
with those false conflicts. Once steps had stopped reading the log it moved to a group of its own, and sessions
needed their turn no longer.
