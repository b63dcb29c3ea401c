# The store: log first, decide after

ZooKeeper stalls because one leader orders, checks and applies every write. One store node would be
that ceiling again. We need strict serializability over all keys, three copies and hundreds of
thousands of transactions a second, in something small enough to trust.

## What we built

Several Raft logs (*lanes*) take transactions without looking at them. Their batches are merged by
round number into one order, and everything after that is a deterministic function of the logs: each
node finds the same conflicts by itself, and applies its own partitions. There is no two-phase commit,
no lock and no recovery protocol. One node is the same code with one replica; we never wrote another.

## What was rejected

These were rejected on paper, not built.

| option | why not |
|---|---|
| One Raft group for everything | The ceiling that we are here to remove. It is still what three nodes on one machine do. |
| A Raft group for each shard, with two-phase commit | Nearly every write touches a session and a node, so nearly all would cross shards. And one commit order needs a timestamp service besides. |
| FoundationDB's shape: sequencer, proxies, resolvers, logs | It resolves first and so logs no aborted transaction, but needs a recovery protocol, which took 4 to 19 s when measured before the project began. |
| Leases for fresh versions | They trust clocks. We ask a peer each time. |

The price: a stalled lane stalls everyone, aborted transactions take log space, and each node sees
every transaction's hashes.

## Where the first design changed

**The resolver is checkpointed, not rebuilt.** The plan was to rotate two tables, and to rebuild them
after a restart by replaying the last two generations. That cannot work. A table holds the writes of
transactions that *committed*; whether they did depends on the table before, false conflicts included,
and so on back to the beginning. A restarted node would have reached different verdicts. Recording
aborted writes too would cut the chain, but lets retries on a hot key abort each other for ever. So
there is one 16 MB table that never rotates, and it is saved with the checkpoint.

**Stamps are computed, not counted.** A stamp is (round, lane, position) packed into a long. No counter
has to be recovered, and a version is just a round.

**Time is in the round number.** "Too old" must not come from a local timer, or a replay would abort
what once committed. Leaders skip to the next multiple of 32,768 every 1.25 s, and a version lives for
four such periods. Partitions free old values by the same rule. Idle lanes append ten times a second to
keep this clock going, and that turned out to be the best health check we have: a node whose round
stands still is no use, whatever the cause.

**Batches are not on a timer.** A lane has one batch under way, and sends the next when that commits.
([Later](pipelined-lanes.md) they came to overlap.)

**Three nodes get one lane.** On one busy machine, three lanes carried more (377,000 a second against
268,000), but a commit took longer: 1.6 ms against 1.0 when nearly idle, and 3.7 against 2.3 at 50,000
a second. The layer is short of latency before it is short of commits. (That still holds for `local up`. On separate
machines [each node now leads a lane](store-on-separate-machines.md#scaling-out-again).)

**A checkpoint is not one instant.** Each partition's file may be from any round at or after the
resolver's, and skips the rounds that it already has. So files are replaced one at a time, and a node
can put a checkpoint together from several peers.

## The traps

`TrapsTest` has a test for each way that the design was expected to go wrong. To see that they can fail,
we planted four defects, one at a time: a catch-up that skips committed entries, a checkpoint report
that outlives its process, a resolver that starts empty, and a fresh version without a peer's word. Each
failed its own test. An acknowledgement before the sync failed four of the fault simulations.

## What it costs to read

**We aimed at 5,000 lines, and missed.** On b608355 it was 9,600, or 6,700 without comments, imports and blank lines.
We read all of it for something to delete, and had the compiler list what nothing uses. That found one method.
The rest is there for a promise, or was added for a figure that we measured:

| part | lines, about | without it |
|---|---|---|
| Coming back: `Identity`, `Rejoin`, `CheckpointCopy` | 470 | An old or empty disk [loses writes](rejoin.md). |
| The adapter to MicroRaft, and our own appends | 730 | [Our own Raft](raft-library.md), of about that size. |
| Pages, their history and their index, in place of a `TreeMap` | 650 | [The collector took nearly half of the CPU](store-bottlenecks.md). |
| Steering round slow nodes: gossip, views, handovers, choosing a feed | 440 | [One slow disk slows every commit](store-on-separate-machines.md#a-slow-disk). |
| Status, for operators | 270 | Nobody knows when the next node may be stopped. |
| The short way to a fresh version | 150 | [A round trip more](pipelined-lanes.md) for each read. |
| Prefetching | 110 | A fifth more CPU in the shards, and two thirds more in the resolver. |

So the aim was wrong for a store with these promises. [docs/store.md](../docs/store.md#reading-the-code) has an order to
read it in.
