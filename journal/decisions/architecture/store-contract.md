# The store contract

2027-01-04 · current

Nothing here was measured by us. The figures for FoundationDB and for ordered maps were [given](goals.md).

## Problem

The layer must run unchanged on our store, on FoundationDB and in a simulator. FoundationDB was not built for ZooKeeper:
it has no 63-bit zxid, it gives a hot key one commit in each round trip, and a commit may end with an unknown result.
The interface between the layer and its store has to deal with each of those.

## Options

| question | rejected | chosen |
|---|---|---|
| What orders things? | Two types, as in FoundationDB: an 8-byte read version and a 10-byte versionstamp. | Plain longs on one number line. |
| How many requests may share a transaction? | 32 on every store, which is all that FoundationDB has room for. | As many as the store says. |
| How wide may a range be? | One big ordered map, or a ban on wide ranges. | Any width, but only ranges within a group are quick. |
| What if a commit's answer is lost? | Transaction ids and a table of outcomes in the store. | The layer is told that the outcome is unknown. |

## Choice

The contract offers only what FoundationDB can do, and hides only what the two stores spell differently.

### One number line

ZooKeeper's clients see one 63-bit zxid that orders everything. With two types, every "has this reader seen that event?"
in the layer would be a conversion, and that question is most of what the layer asks. So versionstamps and read versions
are plain longs on one line, and a read at V sees exactly the versionstamps up to V.

- The line is sparse, and is no clock. FoundationDB's version jumps by 100 million at a recovery, and ours skips ahead
  every 1.25 s.
- Only a number that was given out as a read version may be read at. A versionstamp may lie inside a transaction or
  inside a batch, where neither store can read.
- How a versionstamp is spelt in a key is the store's business (`VersionstampFormat`). Ours is 8 bytes.

### Slots

A hot key takes one commit in each round trip, which is 435 a second on FoundationDB. The cure is to put many requests
into one transaction, and each still needs its own zxid. So a transaction takes several consecutive versionstamps,
called *slots*. Packing FoundationDB's versionstamp into 63 bits leaves room for 32, and ours allows 8,192. The layer
asks the store, since 32 for all would waste the built-in one.

### Groups

One big ordered map costs 2 to 10 µs an operation, and cannot be spread over nodes without moving ranges about. The
layer's ranges are all short, such as one node's children or one session's log. So a key's *group* is what comes before
its first zero byte, and a store may hash groups and keep order only within them. A group is a hint about cost and never
changes an answer, so FoundationDB ignores it. We did not forbid wider ranges, because tests and tools want them and do
not mind if they are slow.

### Unknown outcomes

A commit whose answer is lost may have happened, or may happen later. FoundationDB does not hide that, so the layer
needs its own answer anyway, and it has a better one than a table of outcomes: the session's sequence number. So
`Unknown` is an outcome, apart from the three kinds of abort, which promise that nothing happened or ever will. The
built-in client sends a transaction again only when a node has said that it had no effect.

### The rest

- **Answers are callbacks on one event loop,** not futures. So the layer needs no locks, and the simulator decides the
  order.
- **Every call ends,** and "not now" comes only after a pause. So the layer has no timeouts or back-off.
- **A key watch carries no data,** and like FoundationDB's it may miss a change that is undone at once. It takes the
  value that was last seen, so that it can move to another replica without missing a change.
- **FoundationDB's limits hold on every store,** or we would find out about them only there.

## Wrong guesses

**That coarse conflicts would be harmless.** The built-in store cannot name a versionstamped key before the commit, so
it takes one as a write to any key of its group. The contract allows false conflicts, but that is easy to forget. The
layer first kept a session's state in the same group as its log of events, and [a busy log starved the
session](key-layout.md#wrong-guesses).

**That enforcing FoundationDB's limits would spare us surprises.** We had [three all the
same](../store/foundationdb.md#wrong-guesses).
