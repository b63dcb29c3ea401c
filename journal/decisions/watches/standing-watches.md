# Persistent and recursive watches

2027-01-04 · current

## Problem

Curator's cache needs ZooKeeper's persistent and recursive watches, which the first round's code calls *standing*
watches. They are two more kinds of [subscription](watches.md), with the same logs and feeds. What is new is that a
writer must know of a watch on any *ancestor* of its node, in its own transaction, or the event is lost. And the main
job, `fleet`, which has no such watch, [may lose at most 5%](../architecture/goals.md).

## Options

For learning of a watch on an ancestor, only the last was built.

| option | fault |
|---|---|
| Read every ancestor's subscribers. | It adds four or five reads to each change, which is about as many as a whole write had. |
| Mark every node of the subtree, where writers read anyway. | It is free for writers, but a watch on `/` rewrites 3 million nodes, racing every create. |
| Log every change, and let servers filter. | Every write makes one more entry, which every event loop reads. |
| Cache a table of such watches, trust it for 100 ms, and let `addWatch` wait that out. | It needs no read at all. But a suspended machine would lose events, and each `addWatch` takes that long. |
| **Cache a table, and bring it up to each read version.** | Each loop makes one small read for each version. |

The table covers the time up to a writer's read version. The time from there to its commit is covered by *conflict keys*
(tripwires, in the first round's code), which a new watch writes and on which writers conflict.

| conflict keys | cost to `fleet` | when a new path is watched |
|---|---|---|
| One for each ancestor, which we built first | 12 a transaction, half of all its conflict keys | Writers below that path are aborted. |
| One in all | 1 a transaction | All writers are aborted, so a stream of new watches starves them. |
| **The first kind for 10 s after a new watch, and otherwise the second** | 1 a transaction | All are aborted at most once in 10 s. |

## Choice

A watch's *first* subscriber adds a row to the table (`PersistentWatchRegistry`). Rows are ordered by versionstamp, so a loop keeps its
copy by reading the end, beside its transactions' own reads. Ten thousand subscribers of one path add one row. A cleaner
removes the rows that have no subscriber, and a loop loads its copy anew when half of it is stale.

We counted the cost in a `fleet` of 6,000 sessions at 10,000 writes a second, on two servers of two loops:

| what | a second | share |
|---|---|---|
| reads of the table | 2,200 | 2.9% of the layer's reads |
| these conflict keys | 7,500 | 11% of all conflict keys, and by estimate 6 bytes of log for each write |
| transactions that waited for the table | under 2 | 0.02% |

The reads go with loops and round trips, and not with writes: when the machine was overloaded they were about 0.1%. The
difference in throughput was [measured later](../../measurements/what-the-features-cost.md) with the other features, and is 1 or 2% in all.

### Every change, once

For a one-shot watch a transaction logs only the first change, and for a persistent watch it logs all. One change may
then reach a session in several ways: by two watches, or by the feed and by the log. So each persistent watch remembers
the (zxid, ordinal) that it last fired for.

A change may fire a watch at each level above it. So a recursive watch may be at most 32 levels deep, and past three
watches a change goes to the shared feed. Without both rules, one delete could outgrow a transaction.

One limit remains. A recursive watch with more than eight subscribers puts every change below it in the shared feed,
which all loops read. On `/` at the full rate, that would be the limit of the cluster.

### After a reconnect

ZooKeeper replays nothing to these watches. We replay everything since the client's last zxid, at first in one read and
now [in pages](catching-up.md). Events do not advance that zxid and nothing acknowledges them, so some may come twice.
They go back as far as the session's log, which is trimmed one and a half to three timeouts after delivery.

We found two traps by thinking it through, and both are now in `PersistentWatchTest`:

- A crowded watch's history is kept longer than a session's log. Replaying both could repeat an old create and not the
  delete after it. So the log records how far it is trimmed, and the replay starts there.
- A watch list that comes late, as the Go client's may, could bring back a watch that had been removed meanwhile. Its
  old events would then fire, at the client, a one-shot watch that was set after them.

### Evidence

The comparison with ZooKeeper agreed at its first run. So did the simulator, with 967,000 events for these watches in
500 seeds. That says little unless it can fail, so we planted five defects, and each was caught within 13 seeds. Two
thousand subscribers who join under a busy writer each get exactly the changes after their reply.

Of 1,200 further seeds one failed, and the new check was at fault. It counted only the children whose names it knew, and
so took the second event of an unanswered multi for a repeat.

The test of bad input found a real bug. A loop's transactions all waited for the table to be read at the highest version
that any had asked for. One forwarded request with an impossible version thus starved the rest. Now each waits only for
its own. Fixing that showed a second fault: a slow load of the whole copy was thrown away if a later read of the end had
overtaken it, and so under load would have been repeated for ever.

## Wrong guesses

**That a conflict could validate the copy with no read.** A conflict covers only the time from the read version to the
commit. What came between the copy and the read version takes a read, or a clock.

**That conflict keys are free,** since the store checks them in nanoseconds. But each is 16 bytes in the store's log,
and by then [bytes between machines](../requests/packets.md#bytes) had turned out to be the limit. That made some 90 bytes a write,
or 8%. Now such a key is named as a whole group, which takes 8.

**That a path's `hashCode` would do to name one.** Anyone can make up paths that share the root's, and may watch them,
which aborted every writer each time. It is now a hash of 64 bits that cannot be run backwards.

**That aborting the writers below a new watch is harmless.** After the round, an independent check added and dropped
watches fast enough [to starve cleanup](../architecture/goals.md#the-second-round-from-2027-01-05).
