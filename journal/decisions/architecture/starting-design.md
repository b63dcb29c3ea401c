# The starting design, and where we left it

2027-01-05 · replaced in part, as the last table shows

This design was written on paper before the first commit of 2027-01-04, and is recorded here because many entries argue
with it. Its figures are [given](goals.md), or are estimates.

## Problem

The user fixed the outline. The system is Java, and its servers keep nothing that matters. A request is one transaction
of the store: it is never split, though several may share one. Commit versionstamps order everything. Each session has
its own durable log of events, and a watch on a key only signals that the log has grown. Sessions and their expiry index
live in the store, and the cleaner is elected through transaction conflicts. The store is small, and the layer is the
real work.

[Others had built that outline](prior-art.md), and it had broken promises and fallen to a few hundred writes a second. The
design had to say how it would keep [ten promises](goals.md#the-user-and-the-promises) at 150,000.

## Options

The choices of [store](../store/store-design.md) and of [Raft library](../store/raft-library.md) have their own entries. Four trade-offs
could not be settled on paper, so the design left them to be built both ways:

- [whether to forward every write to an owner, or only contended ones](../requests/forwarding.md)
- [how many watchers make a watch crowded](../watches/crowd-bound.md)
- [one heartbeat for each session, or one for each server](../sessions/heartbeats.md)
- [how many Raft logs to run, and how long a round should be](../../measurements/store-on-separate-machines.md#scaling-out-again)

## Choice

    stock ZooKeeper clients
        |  ZooKeeper's protocol
    servers: stateless, any number              the tree, sessions, watches
        |  the store contract: read at a version, commit, watch a key
    the built-in store, or FoundationDB         several Raft logs -> one order -> conflict check -> partitions

**Every request takes one path.** The server works out the keys, reads them in one batch, decides in a pure function, and
commits. A write may start from any recent version, because its commit is checked. A read needs a fresh one.

**One rule orders replies and events.** A reply at version V leaves after every event up to V, and before any later event.
That gives the promises *ordered* and *event-first*; the key watch only makes delivery prompt.

**No wall clock decides anything.** A heartbeat is a versionstamp. Each server notes on its own monotonic clock when it
saw each version, leaves out the store's outages, and so knows the least age of any heartbeat.

**A server answers only under a committed heartbeat,** because a client acts as a lock's owner for two thirds of its
timeout after any frame. One heartbeat stands for about 1.5 s of requests.

**Expiry is a change of state that cannot be undone.** Ephemerals then go in bounded steps, each of which checks the
session and the node's owner again, so a cleaner may sleep for an hour and do no harm.

**Writers that contend meet at an owner.** Optimistic commits give a hot key one write in each round trip, which is
about 400 a second on loopback. So its writes go to one server, which puts many into a transaction. Ownership is only a
hint: two owners conflict, and nothing breaks.

**A watch with many watchers costs one entry,** in a log that every server reads.

Those ideas all survived the first round. The design also listed the traps that a review had found in it, and each got a
test.

## Wrong guesses

| the design said | what we built, and why |
|---|---|
| After an unknown commit, fence the attempt and read what happened. | That tells whether a write happened, but not what it answered. We store [a receipt](../requests/exactly-once.md). |
| Owners cure hot keys, and a multi reserves its hot paths. | Owners made 34,000 sets a second, against ZooKeeper's 93,000. [Sets no longer conflict](../requests/hot-keys.md), and reservations were never built. |
| A read and the registration of its watch share a transaction. | A busy writer could starve that. A [subscription](../watches/watches.md) is a blind write, and outlasts firing. |
| A path is marked as crowded, and servers cache it. | [Neither was needed](../watches/herd.md). |
| Each session reads its own log. | Over half of all reads asked whether anything had happened. Each event loop now reads [one feed](../watches/feeds.md). |
| The conflict table rotates, and is rebuilt after a restart. | That cannot work, so [it is checkpointed](../store/store-design.md). |
| An empty disk rejoins under a new identity, and an old one holds back its vote. | Both [repair their log](../store/rejoin.md) before Raft sees it. |
| Three or four Raft logs reach the target. | They reached the rate, but the default became [one for each node](../../measurements/store-on-separate-machines.md#scaling-out-again). |
| A write takes 13 to 18 ms between machines that are 1.4 ms apart. | It took 13 ms at the median when nearly idle, and 28 at the target. |
| The bottlenecks will be hot paths, then fsync, then a leader's outgoing bytes. | Hot paths did come first. It did not foresee [packets](../requests/packets.md), nor how much the wait for the slowest log would cost. |
