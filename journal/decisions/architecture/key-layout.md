# The key layout

2027-01-04 · current

The class `Keyspace` has the table of keys. This entry says why it looks as it does.

## Problem

A node's Stat has three zxids, and a value can take only one versionstamp. A create must not conflict with its siblings,
or with a setData of its parent. A read of a node should be one lookup. [fdb-zk](prior-art.md) shows what happens
otherwise: with eleven keys for a node, and counters that every create rewrites, it made 83 sequential creates a second
([given](goals.md)).

## Options

These were weighed by argument.

| chosen | instead of | why |
|---|---|---|
| A group is everything before a key's first zero byte. | A tuple encoding, or a length prefix. | No path has a zero byte, so "/a", "/a b" and "/a/x" stay apart with no escaping, and keys stay readable. |
| A node's identity and its content are two keys. | One key, with czxid as an offset from mzxid. | That is smaller, but every setData of a directory would abort the creates under it. |
| Children created and children deleted are two counters, each changed by atomic add. | One packed counter. | The sequential suffix is the first counter alone, so deletes do not abort sequential creates. `numChildren` and `cversion` both follow from the two. |
| A leaf has no counters and no pzxid. | Writing zeros. | A small node is two keys, and one more in its parent's list. |
| Data up to 16 kB lie with the Stat, and more goes in chunks. | Everything in chunks, or 100 kB inline. | The main job's values end at 16 kB, so they take one round trip, and `exists` on a 1 MB node stays cheap. |
| A session's log, signal key, state and receipt are adjacent, in that order. | An "expired" entry at the end of the log. | One scan got both the new events and the state, and the promise *final* did not depend on a log that cleanup removes. Since [feeds](../watches/feeds.md), no request reads either, and they have separate groups. |
| The heartbeat keys are the expiry index. | An index ordered by deadline. | That needs a clear and a set for each heartbeat, and the old key to clear. Scanning all 60,000 rows once a second is cheaper, and a heartbeat stays one blind write. |
| "/", "/zookeeper" and its two children are defaults in code. | Creating them at the first start. | An empty store is a valid tree, and servers have no first-start step to race on. |
| A path is spelt out in its keys. | A hash of the path. | A hash would lift the limit on paths, but keys would be unreadable and each access would need a cryptographic hash. |

## Choice

What changes for different reasons has different keys. What is read together lies together in one
[group](store-contract.md#groups), which a store keeps in one place. So a node is one scan, and a transaction conflicts
only on the keys that its decision used (`Nodes.Aspect`).

The price is that a path has at most 8,192 bytes, where ZooKeeper allows a megabyte. No application that we know of
comes near. A multi of long paths can still pass the store's 10 MB, and is then refused without harm to others.

## Wrong guesses

**That a node's version belongs in its content's value.** It is now a counter of its own: see [hot keys](../requests/hot-keys.md).

**That a session's state could lie beside its log.** This one was worse. A session's writes depend on its state and its
receipt. The built-in store knows a versionstamped key only by its group, so every event for the session aborted them. A
session that watched one busy node could not write, could not reconnect, and *could not be expired*. The trimming of the
shared feed had the same flaw. The layer's tests missed it because their store has exact conflicts.

Moving the state would have cost every request a second scan. Instead those transactions all read and cleared a key that
is never there, in a group of its own, so that they conflicted only with each other. For the same reason a set clears
old chunks one by one, and not as a range. `BusyNeighbourTest` runs on a store with those false conflicts. Once requests
had stopped reading the log, it moved to a group of its own, and sessions no longer needed that key.
