# An event came for a watch that was never set

2027-01-09 · current

**Who found it.** [The checker's imitation of Node.js](../../decisions/testing/checkers-with-fewer-excuses.md), on real processes.

**How it showed.** A `getData` with a watch found no node, and its server crashed. The client was too busy to ping and had no list to send, and after T it was told that the node had been created.

**The cause.** A subscription is committed before its node is read, and stayed until a round of garbage collection. With no tally, the next server [presumed it held](bug-a-guess-ended-a-list-of-watches.md).

**Options.**

| Option | Fault |
|---|---|
| Mark the subscription as needing a node, so that no create fires it. | A watch on children needs more than that, and each later `exists` must take the mark off. |
| Unsubscribe, or leave a tally, just after the reply. | A crash may come in between. |
| **Unsubscribe before the reply.** | Chosen, for the clients with the short handshake, whose watches are the ones presumed. |

**A failed attempt** decided as soon as the node was read. The same watch may still be armed then, with its delete on the way. The events now go first, and are saved with the removal.

The fix at first missed a read among pipelined writes, which is served with them. The checker found that on real processes. It also held off while a session's subscriptions were being redirected.
And it went too far: the checker saw a client get a later change's event, since its first was in the shared feed, and its subscription had gone. One now stays unless all its events are saved, and so may fire again like any spent watch.

**The cost.** Such a read takes Go and Node.js two commits, where it took one or none. Any read of theirs with a watch ends a batch of writes.

**What is left.** A request whose reply was lost in the crash may have set its watch, for all that a server can know, and so that may fire too.

**The tests.** `LateWatchListTest.aReadThatFoundNoNodeLeavesNoWatchToBePresumed` and the five after it. The checker now has that client.
