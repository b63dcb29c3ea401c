# Import and restore

2027-01-04 · current

## Problem

Nobody replaces ZooKeeper without a way to bring their data. [The goal](../architecture/goals.md) was to import 3 million nodes in under
a minute, with every Stat and every live session, and never to serve a tree that is half loaded.

The hard part is that new zxids must lie above the old. A client refuses a server whose zxid is below the last that it
saw, and a czxid is a fencing token. But a zxid is the store's versionstamp, and a new store starts at zero. Ours would
need a week to pass a ZooKeeper in its millionth epoch, and a year to pass a year-old backup.

## Options

| option | verdict |
|---|---|
| Renumber the old zxids. | The Stats change, and running clients still hold the old numbers. |
| Add an offset in the layer. | This was our first plan, since it asks nothing of a store, and it died on paper. The offset is set while servers run. One that is paused meanwhile wakes with the old offset, compares its versionstamps with the ages that others publish, and expires live sessions. Old zxids also fall below the store's zero, where no versionstamp can be spelt. |
| **Make the store's own numbers jump** (`Store.skipPast`). | The contract already allows jumps, so the layer did not change at all. In our store it is ten lines, since a Raft log joins any higher round that it hears of. FoundationDB has `advanceversion`, which its own restore uses. |

## Choice

The store's numbers jump. Import and restore are then the same `BulkLoad` of nodes and sessions, in a form that knows
nothing of keys. They differ only in where those come from.

### Never served unless whole

A load takes a lock in the transaction that finds the store empty, and releases it after everything has been read back
and its hashes summed. Only a session's handshake reads that key, so it is off the path of requests. A client that comes
meanwhile is hung up on, because being told "expired" would cost it its locks.

While the lock is held a store counts as empty, so recovery is running the command again. Every batch checks that the
lock is still its own. It also counts itself, since counters are written by atomic add and an unknown outcome must not
add twice. Heartbeats are written last, so no session ages during the load.

### A restored session can be a lie

Sessions carry over, or a move would lose every lock. But from last night's backup, a client could
resume its session and believe in a lock that it took this morning. We thought of a flag to keep or drop
sessions, which an operator would get wrong on the worst day. The client already says the last zxid
that it saw. If that is beyond what was loaded, its first attach is told that it has expired. The same
rule covers an import from a follower that lagged.

### ZooKeeper's reader

We read ZooKeeper's files with its own code, on a classpath of its own, so that no node has ZooKeeper's server. That
needed more care than we had guessed:

- It writes to the directory that it reads. It gets a scratch one, of links.
- It is content with a missing log, or a gap in it, and silently gives older data. We refuse both.
- Our first real snapshot was "not valid". One ends in two optional parts, and the reader must be set
  as the writer was. Set to expect neither, it reads both kinds that we tried.
- After an election clients have seen the new epoch's zxid 0, which is in no log. So we read the epoch.
- On disk `cversion` is the count of creates, not what clients see. That is our counter exactly.

### Speed

We imported a real ZooKeeper's directory after a run of the main job. It had 3,038,079 nodes and 15,016 sessions, all in
1 GB of log. Three store nodes and the import shared 14 cores with other work, which left almost none idle.

| seconds | replay | convert and sum | write | verify | in all |
|---|---|---|---|---|---|
| 12 batches of 256 kB in flight | 12 | 4 | 29 | 10 | 58 |
| 24 of 512 kB, at the machine's busiest | 12 | 6 | 38 | 13 | 70 |
| the same, at its calmest | 9 | 4 | 15 | 11 | **40** |
| the same, from a Snappy snapshot of it | 6 | 6 | 19 | 11 | 42 |
| the same, into a small FoundationDB | 10 | 5 | 106 | 168 | 290 |
| a directory like it, on 18 quiet cores, three times | 7 to 8 | 4 to 5 | 8 | 6 to 7 | 29, 27, 27 |
| a third such directory, on 17 quiet cores, at `f300184` | 7 | 4 | 9 | 6 to 7 | **26, 27, 27** |

The goal was a minute, and FoundationDB misses it. The rows differ more by the machine's other work than by the batches.
All but the writing is one thread's work, so more cores would not get much below 26 s. That is longer than the user's
timeout of 18 s. Sessions survive it in the store, but a client that gives up by itself does not. Doing better means
importing a snapshot early, and only the log's tail at the cut-over, which this round did not build.

## Wrong guesses

Two traps turned up on the way. `local up` waited for a session, and so killed a half-loaded cluster that was needed to
finish the load. And a server would have reaped an empty container between its writing and its verifying.

We also guarded only the time during a load. After the round, an independent check showed that [a server which is up
before the import serves an empty tree](../architecture/goals.md#the-second-round-from-2027-01-05).
