# The store contract

The layer must run unchanged on our store and on FoundationDB, and in a simulator. So the contract
(`store-contract`) offers only what FoundationDB can do, and hides only what the two spell
differently. Nothing here was measured by us; the FoundationDB figures are from before the project
began.

## One number line

ZooKeeper clients see one 63-bit zxid that orders everything. FoundationDB has two things: an 8-byte
read version and a 10-byte versionstamp. With two types, every "has this reader seen that event?" in
the layer would be a conversion, and that question is most of what the layer asks. So stamps and
versions are plain longs on one line, and a read at V sees exactly the stamps up to V.

- The line is sparse, and is no clock. FoundationDB's version jumps by 100 million at a recovery; ours
  skips ahead every 1.25 s.
- Only a number that was given out as a version may be read at. A stamp may lie inside a transaction
  or inside a batch, where neither store can read.
- How a stamp is spelt in a key is the store's business (`StampFormat`). Ours is 8 bytes.

## Slots

A hot key takes one commit a round trip: 435 a second on FoundationDB. The cure is to fold many
requests into one transaction, and each still needs its own zxid. So a transaction takes several
consecutive stamps. Packing FoundationDB's stamp into 63 bits leaves room for 32; ours allows 8,192.
The layer asks the store, since 32 for all would waste the built-in one.

## Groups

One big ordered map costs 2 to 10 us an operation, and cannot be spread over nodes without moving
ranges about. The layer's ranges are all short: one node's children, one session's log. So a key's
*group* is what comes before its first zero byte, and a store may hash groups and order only within
them. A group is a hint about cost and never changes an answer, so FoundationDB just ignores it. We
rejected forbidding wider ranges: tests and tools want them, and slow is enough.

The price is coarse conflicts. The built-in store cannot name a stamped key before the commit, so it
takes one as a write to any key of its group. "Conflicts may be false" allows that, but it is easy to
forget: the layer first kept a session's state in the same group as its event log, and a busy log
starved the session.

## Unknown

A commit whose answer is lost may have happened, or may happen later. We could have hidden that with
transaction ids and a table of outcomes in the store. FoundationDB does not, so the layer would need
its own answer anyway, and it has a better one: the session's sequence number. So `Unknown` is an
outcome, apart from the three aborts, which promise that nothing happened or ever will. The built-in
client resends a transaction only when a node has said that it had no effect.

## The rest

- **Callbacks on one loop**, not futures: no locks in the layer, and the simulator owns the order.
- **Every call ends**, and "not now" comes after a pause. So the layer has no timeouts or back-off.
- **A watch carries no data** and may miss A-B-A, as FoundationDB's does. It takes the value that was
  seen, so that it can move to another replica without missing a change.
- **FoundationDB's limits hold on every store**, or we would find out only there. We did all the same:
  see [what the real one showed](foundationdb.md#what-the-real-one-showed).
