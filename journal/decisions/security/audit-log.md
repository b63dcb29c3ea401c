# The audit log is written where the client is, and admits what it does not know

2027-01-05 · current

## Problem

Some operators may not run a coordination service that cannot say who changed what. ZooKeeper logs a write in the one thread that
applies it. Signalbox has no such thread: a write may be decided on another server than its client's, several times over, and
the one who commits it may never learn whether it did.

## Options

These were weighed, not measured. Only the last was built.

| where the line is written | for | against |
|---|---|---|
| In the store, in the write's own transaction | It is exact, and survives any crash. | Every write grows by a row of some 150 bytes, which must be replicated, read out and trimmed. A reader that falls behind fills the store. Refused writes change nothing, so they need a second path. |
| By the server that commits | It sees the outcome first. | After an unknown outcome it knows nothing, and a retry on a third server would log the write again. |
| By the client's server, as it queues the reply | It knows the client's address and ids, and the one final result. | A write whose reply is never sent is missed. |

## Choice

The client's server, with the gap closed as far as it can be: when a connection closes, every write that is still unanswered is logged with
`result=unknown`. Otherwise a client could send a delete and hang up, and leave no trace.

A loop only puts references to the request and its reply on a queue. Another thread spells the lines, so a multi of 100,000 steps costs the loop
no more than a `setData`. With the log off, the queue is a method that does nothing.

When the disk cannot keep up, events are dropped and counted, and clients are not held up. The other choice would let a full log disk
stall heartbeats and so expire sessions, which is worse for those who hold locks. We write the files ourselves, in some twenty lines,
because Logback's appenders drop lines on a full queue or a failed write without saying how many.

## Wrong guesses

None so far. The log is not complete across a crash, and [the guide](../../../docs/operate/security.md#the-audit-log) lists each kind of gap.
