# The built-in store: log first, decide after

2027-01-04 · replaced by [the order log](order-log.md)

## Problem

ZooKeeper stalls because one leader orders, checks and applies every write. On a job like our user's it saturated at
23,000 writes a second ([given](../architecture/goals.md)). A store of one node would be that ceiling again. We needed strict
serializability over all keys, three copies and hundreds of thousands of transactions a second, in something small
enough to trust. The goals were 300,000 a second on one machine, 1.7 times the rate for twice the nodes, and commits
within 1 s of any failure.

## Options

Only the last of these was built, so this is a comparison on paper. Its figures were given.
[The prior art](../architecture/prior-art.md#one-commit-order-over-several-logs) has the sources.

| option | for and against |
|---|---|
| One Raft group for everything | It is the simplest, and it is the ceiling that we are here to remove. It is still what three nodes on one machine do. |
| A Raft group for each shard, with two-phase commit | Nearly every write touches a session and a node, so nearly all would cross shards. One commit order would need a timestamp service besides. |
| FoundationDB's shape: a sequencer, proxies, resolvers and logs | It checks conflicts first, and so logs no aborted transaction. But it needs a recovery protocol, which took 4 to 19 s: 4 to 6 when a log process was killed, and 17 to 19 when one was frozen. |
| **Several Raft logs, merged into one order, with conflicts checked afterwards** | This is Calvin's way of ordering, with FoundationDB's optimistic check in place of declared keys. A failure costs one Raft election, which took 216 to 281 ms in [a trial](raft-library.md). |

We also rejected leases for fresh read versions, because they trust clocks. We ask a peer each time.

Two trials, also given, showed that the last option could be fast enough. In the first, one thread checked transactions of
6 reads and 4 writes against a fixed table of key hashes. A full table forgets, and then reports conflicts that are false.

| table | ns a transaction | false conflicts with 750 transactions between read and commit | with 5,000 | with 50,000 |
|---|---|---|---|---|
| 4 MB | 120 | 0.0002% | 0.17% | 44% |
| 16 MB | 155 | 0 | 0.0006% | 4% |
| 64 MB | 290 | 0 | 0 | 0.03% |

The second timed ordered maps of 5 million keys, in ns an operation. It is why the store finds a
[group of keys](../architecture/store-contract.md#groups) by hash, and keeps order only within the group.

| map | get | overwrite | insert or delete | empty scan |
|---|---|---|---|---|
| `TreeMap` with a hash index | 369 | 1,813 | 5,592 | 2,641 |
| `ConcurrentSkipListMap` | 6,534 | 7,272 | 10,178 | 7,690 |
| H2's `MVMap` | 2,933 | 4,164 | 4,289 | 3,865 |
| RocksDB, without its log | 5,185 | 3,673 | 3,599 | 18,470 |

## Choice

Several Raft logs, called *lanes*, take transactions without looking at them (`ecf5602`). Each batch bears a *round*
number, and the lanes' batches are merged by round into one order. Everything after that is a deterministic function of
the logs. Each node's *resolver* finds the same conflicts by itself, and the node applies its own partitions. There is
no two-phase commit, no lock and no recovery protocol. A store of one node is the same code with one replica; we never
wrote another.

The price is that a stalled lane stalls everyone, aborted transactions take space in the log, and each node sees every
transaction's hashes.

Five details were settled while building it:

- **Versionstamps are computed, not counted.** One is (round, lane, position) packed into a long. No counter has to be
  recovered, and a read version is just a round.
- **Time is in the round number.** "Too old" must not come from a local timer, or a replay would abort what once
  committed. Leaders skip to the next multiple of 32,768 every 1.25 s, and a version lives for four such periods.
  Partitions free old values by the same rule. Idle lanes append ten times a second to keep this clock going. That
  turned out to be our best health check, since a node whose round stands still is of no use, whatever the cause.
- **Batches are not on a timer.** A lane has one batch under way, and sends the next when that commits.
  [Later](pipelined-lanes.md) they came to overlap.
- **Three nodes on one machine get one lane.** On a busy machine three lanes carried more (377,000 a second against
  268,000), but a commit took longer: 1.6 ms against 1.0 when nearly idle, and 3.7 against 2.3 at 50,000 a second. The
  layer is short of latency before it is short of commits. On separate machines [each node leads a
  lane](../../measurements/store-on-separate-machines.md#scaling-out-again).
- **A checkpoint is not one instant.** Each partition's file may be from any round at or after the resolver's, and skips
  the rounds that it already has. So files are replaced one at a time, and a node can assemble a checkpoint from several
  peers.

`TrapsTest` has a test for each way in which the design was expected to go wrong. To see that they can fail, we planted
four defects, one at a time: a catch-up that skips committed entries, a checkpoint report that outlives its process, a
resolver that starts empty, and a fresh version without a peer's word. Each failed its own test. An acknowledgement
before the sync failed four of the fault simulations.

### What it delivered

| question | answer | source |
|---|---|---|
| Is it right? | About 18,500 simulated cases of faults gave no wrong answer. Reading the code found [four bugs](../../bugs/bugs.md) that could lose data or serve wrong data, all in restarts and repairs. | [measured](../testing/checking-the-store.md) |
| How fast is it on one machine? | It made 525,706 to 560,614 transactions a second, with 6 to 10 false conflicts in a million (`ed6f499`). | measured |
| Does it scale? | On 3, 6 and 12 nodes of 8 cores it made about 355,000, 677,000 and 1,152,000 a second. | [measured](../../measurements/scaling-the-store.md) |
| How long is a failover? | Commits resumed within 0.61 s of each of 16 kills and freezes, but once stopped again for 1.02 s. | [measured](../../measurements/scaling-the-store.md#faults-again) |
| How long is a commit? | On six nodes it took 7.7 ms when nearly idle and 15 ms at the target, where a bare round trip took 1.2 and 1.8 (`f300184`). | measured |
| What does one slow node cost? | With 30 ms added to what one node of six sends, the median write went from 27 to 71 ms. With 5% of its packets lost, the p99 went from 65 to 248. | given, after the round |
| What does a round cost? | On six nodes it takes about 59 packets and 18 fsyncs, however little it holds. | given, after the round |

So the design met its goals for rate and failover, and its known price kept the main job from its goal for latency.

## Wrong guesses

**That the resolver could be rebuilt after a restart.** The plan was to rotate two tables, and to rebuild them by
replaying the last two generations. That cannot work. A table holds the writes of transactions that *committed*; whether
they did depends on the table before, false conflicts included, and so on back to the beginning. A restarted node would
have reached different verdicts. Recording aborted writes too would cut the chain, but it lets retries on a hot key
abort each other for ever. So there is one 16 MB table that never rotates, and it is saved with the checkpoint.

**That a few lanes would keep the wait for the slowest small.** Scaling needed a lane for each node, and every commit
waits for all of them. Four times the machines gave the main job 2.1 times the rate.

**That it would fit in 5,000 lines.** On `b608355` it had 9,600, or 6,700 without comments, imports and blank lines. We
read all of it for something to delete, and had the compiler list what nothing uses. That found one method. The rest is
there for a promise, or was added for a figure that we measured, so the aim was wrong for a store with these promises.

| part | lines, about | what we would have without it |
|---|---|---|
| Coming back: `Identity`, `Rejoin`, `CheckpointCopy` | 470 | An old or empty disk [loses writes](rejoin.md). |
| The adapter to MicroRaft, and our own appends | 730 | [Our own Raft](raft-library.md), of about that size. |
| Pages, their history and their index, in place of a `TreeMap` | 650 | [The collector takes nearly half of the CPU](store-bottlenecks.md). |
| Steering round slow nodes: gossip, handovers, choosing a replica to hear from | 440 | [One slow disk slows every commit](../../measurements/store-on-separate-machines.md#a-slow-disk). |
| Status, for operators | 270 | Nobody knows when the next node may be stopped. |
| The short way to a fresh version | 150 | Each read takes [a round trip more](pipelined-lanes.md). |
| Prefetching | 110 | Applying takes a fifth more CPU, and the resolver two thirds more. |
