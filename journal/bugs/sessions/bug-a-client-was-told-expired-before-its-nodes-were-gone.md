# A client was told "expired" before its nodes were gone

2027-01-09 · current

**Who found it.** A model testing the stock clients' recipes on 0.4.

**How it showed.** A lock had two live holders. A kazoo or Curator waiter was told "expired", opened a new session, found its old node first in the queue, and took the lock with that. Then the node was deleted, and the next waiter took the lock too. With ZooKeeper a new session never sees the old one's nodes.

**Cause.** A handshake was refused whenever it could not resume, whatever the session still owned. That left a gap in a cleanup of several steps, and one of a whole timeout T after [an eviction](../../decisions/sessions/taking-a-lock-away.md), a restore or a promotion.

**Options.**

| option | fault |
|---|---|
| Delete the nodes as soon as their own client comes. | Its locks would pass on sooner than T after an answered request, before it has had time to stop. An eviction also leaves no password by which to know that client. |
| Tell it at once, and hold its new session back. | A new session's handshake does not name the old one. All clients of its host or proxy would wait for T. |
| **Hold the handshake until the session owns nothing.** | Chosen. It is the order of an ordinary expiry. |

**The fix.** `SessionAttach` refuses only a session that owns nothing, or a wrong password for a sound one.
That is not enough for Curator, which opens a new session by itself T after its connection has ended, while the nodes stay for T + 1.5 s or more. So an evicted owner is answered no more from the eviction on, but is hung up on only 4 s after its last frame (`Dismissal`).
A model that tried to break this found that a write under way learned of the eviction first, and hung up at once. It now goes the same way.

**Cost.** An evicted holder is now `SUSPENDED` before its lock passes on, but `LOST` only just after, as with any expiry. After a restore or a promotion, an owner of ephemerals waits up to T for its new session.

**Still open.** A client that has given its session up by itself can still meet that session's nodes. Curator does after a restore, since its timeout runs from the loss and theirs from the load.

**Tests.** `ToldExpiredTest`.
