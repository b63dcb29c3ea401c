# Persistent and recursive watches

The code calls both *standing* watches. They are two more kinds of [follow](watches.md), with the same
logs, feeds and crowds. Three things are new.

## How does a writer know of a watch on an ancestor?

It must, in its own transaction, or the event is lost. And `fleet`, which has no such watch, may lose
at most 5%.

| option | fault |
|---|---|
| Read every ancestor's followers. | Four or five more reads for each change: about as many as a whole write had. |
| Mark every node of the subtree, where writers read anyway. | Free for writers, but a watch on `/` rewrites 3 million nodes, racing every create. |
| Log every change, and let servers filter. | One more entry for every write, read by every loop. |
| A cached table that is trusted for 100 ms, which `addWatch` waits out. | No read at all. But a suspended machine would lose events, and each `addWatch` takes that long. |
| **A cached table, brought up to each read version.** | One small read for each loop and version. |

Only the last was built. A watch's *first* follower posts a *notice*. Notices are ordered by stamp, so a
loop keeps its copy by reading the end, beside its transactions' own reads. Ten thousand followers of one
path post one notice. A cleaner takes down those that nobody follows, and a loop loads its copy anew when
half of it is stale.

**A wrong guess:** that a conflict could validate the copy with no read. A conflict covers only the time
from the read version to the commit. What came between the copy and the read version takes a read, or a
clock.

The rest of the time is covered by *tripwires*: keys that a notice writes and writers conflict on.

| tripwires | cost to `fleet` | when a notice is posted |
|---|---|---|
| One for each ancestor, built first | 12 a transaction, half of all conflict keys | Writers below that path are aborted. |
| One in all | 1 a transaction | All writers are aborted, so a stream of new watches starves them. |
| **Both: the first kind for 10 s after a notice, else the second** | 1 a transaction | All are aborted at most once in 10 s. |

**Another wrong guess:** that conflict keys are free, since the resolver takes them in nanoseconds. But
each is 16 bytes in the store's log, and by then bytes between machines had turned out to be the limit.
That made some 90 bytes a write, or 8%. Now a tripwire is also named as a group, which takes 8.

A tripwire was first named by its path's `hashCode`. Anyone can make up paths that share the root's, and may
watch them, which aborted every writer each time. It is now a hash of 64 bits that cannot be run backwards.

Counted in a `fleet` of 6,000 sessions at 10,000 writes a second, on two servers of two loops:

| | a second | share |
|---|---|---|
| reads of notices | 2,200 | 2.9% of the layer's reads |
| tripwires | 7,500 | 11% of conflict keys, and by estimate 6 bytes of log a write |
| transactions that waited for the notices | under 2 | 0.02% |

The reads go with loops and round trips, not with writes: when the machine was overloaded they were
about 0.1%. The difference in throughput was [measured later](what-the-features-cost.md), with the other
features: 1 or 2% in all.

## Every change, once

Of a one-shot watch a transaction logs only the first change. Of a standing watch it logs all. One change
may then reach a session several ways: by two watches, or by the feed and by the log. So each standing
watch remembers the (zxid, ordinal) that it last fired for.

A change may fire a watch at each level above it. So a recursive watch may be at most 32 levels deep, and
past three watches a change goes to the shared feed. Without both, one delete could outgrow a transaction.

## After a reconnect

ZooKeeper replays nothing to these watches. We replay all since the client's last zxid. Events do not
advance that zxid and nothing acknowledges them, so some may come twice. They go back as far as the
session's log, which is trimmed one and a half to three timeouts after delivery.

Two traps, both found by thinking it through and now in `StandingWatchTest`:

- A crowd's history is kept longer than a session's log. Replaying both could repeat an old create and
  not the delete after it. So the log records how far it is trimmed, and the replay starts there.
- A list that comes late, as Go's may, could bring back a watch that had been removed meanwhile. Its old
  events would then fire, at the client, a one-shot watch that was set after them.

## Evidence

The comparison with ZooKeeper agreed at its first run. So did the simulator, with 967,000 events for these
watches in 500 seeds. That says little unless it can fail: five planted defects were each caught within 13
seeds. Two thousand followers who join under a busy writer each get exactly the changes after their reply.

Of 1,200 further seeds one failed, and the new check was at fault. It counted only the children whose
names it knew, and so took the second event of an unanswered multi for a repeat.

The bad-input test found a real bug. A loop's transactions all waited for the read of notices at the
highest version that any had asked for. One order with an impossible version thus starved the rest. Now
each waits only for its own. Fixing that showed a second fault: a slow load of the whole copy was
thrown away if a later read of the end had overtaken it, and so under load would have been repeated for ever.

A backlog was read whole at first, and is now [read in pages](catching-up.md). Not done: a recursive watch with more than
eight followers puts every change below it in the shared feed, which all loops read. On `/` at the full
rate that would be the limit of the cluster.
