# Prior art: ZooKeeper's protocol as a layer over a transactional store

2027-01-05 · current

The research was done before the first line of code, and is written up here a day later. Figures on this page are the
projects' own, unless they are marked as [given](goals.md). Defects in other systems come from reading their code at the
commit named; we did not reproduce them. The papers were read in abstracts and in others' notes, not in full.

## Problem

ZooKeeper orders, checks and applies every write on one leader, so more servers make writes slower. Its
[own chart](https://zookeeper.apache.org/doc/current/zookeeperOver.html) shows about 23,000 writes a second with three
servers, and 8,000 with thirteen. Our user needs 150,000 behind the same protocol.

FoundationDB made a way out popular, which it calls a [layer](https://apple.github.io/foundationdb/layer-concept.html).
The database offers only ordered keys and strictly serializable transactions. Stateless programs in front of it build a
richer model, and any number of them can run because they share nothing but the database. We wanted to know who had tried
that with ZooKeeper's protocol, where they had come to grief, and how a store can keep one commit order over many logs.

## Options

### FoundationDB and its layers

[FoundationDB](https://www.foundationdb.org/files/fdb-paper.pdf) gives a layer four tools. A transaction reads at one
version and is aborted if what it read has changed. A *versionstamp* writes the commit's own place in the order into a key
or value. An atomic add changes a counter without reading it. A watch says that a key has changed, but not how.

Its [limits](https://apple.github.io/foundationdb/known-limitations.html) shape every layer: a transaction has 5 s and
10 MB, a key 10 kB and a value 100 kB. A commit can also end with an unknown result, and the default retry loop may then
apply it twice. The [Record Layer](https://arxiv.org/abs/1901.04452), which Apple runs, shows how to live with this. Its
documentation advises cutting long work into resumable steps, and warns that a strict counter makes all its writers take
turns.

These figures for FoundationDB 7.3.79, on 14 cores of one machine, were given:

| load | result |
|---|---|
| Transactions shaped like a setData | 27,000 a second, for about 230 µs of the server's CPU and 140 µs of the client's each |
| The same at Zipf 0.99, one transaction for each request | 5,500 a second, with a p99 of 6.6 s |
| One counter and 1,000 clients | 435 a second by reading and writing it, and 109,000 by atomic add |
| A log process killed, or frozen | Commits stall for 4 to 6 s, or for 17 to 19 s. |

### ZooKeeper's protocol over FoundationDB

[fdb-zk](https://github.com/pH14/fdb-zk) is a proof of concept, and says so. It has the outline that our user asked for:
an event log for each session, a key watch to wake the server, sessions in the store, and a cleaner that is elected by
transaction conflicts. So we read all of it (at `ee6bd58`) against [our ten promises](goals.md#the-user-and-the-promises).

| what it does | what follows | what we do |
|---|---|---|
| It retries a commit whose result is unknown. | A sequential create can happen twice. | Each write leaves a [receipt](../requests/exactly-once.md). |
| It drains a session's events in one transaction, and reads in another. | A read can show a change before its event arrives. | A reply waits for [the events up to its version](../watches/feeds.md). |
| [An event's key](https://github.com/pH14/fdb-zk/blob/ee6bd58ad36b709567e7aceafe1e104076f19847/src/main/java/com/ph14/fdb/zk/layer/changefeed/WatchEventChangefeed.java) has no path, and the log is cleared once it is sent. | Events overwrite each other, and are lost with a connection. | The log [outlives delivery](../watches/watches.md). |
| [The cleaner](https://github.com/pH14/fdb-zk/blob/ee6bd58ad36b709567e7aceafe1e104076f19847/src/main/java/com/ph14/fdb/zk/session/FdbSessionDataPurger.java) does not read the deadline again, and deadlines compare different machines' clocks. | A paused cleaner deletes a live session's locks. | Each step [decides afresh](../sessions/time-and-expiry.md), and no wall clock counts. |
| A heartbeat is written without a conflict on the session. | It can revive a session that has expired. | Expiry is a change of state that cannot be undone. |
| A writer reads every watcher, and writes two keys for each. | By our arithmetic a lost rack passes the 10 MB limit, at every attempt. | A [herd](../watches/herd.md) costs one entry, and cleanup goes [in bounded steps](../sessions/rack-loss.md). |
| [Every create](https://github.com/pH14/fdb-zk/blob/ee6bd58ad36b709567e7aceafe1e104076f19847/src/main/java/com/ph14/fdb/zk/ops/FdbCreateOp.java) reads and rewrites its parent's counters. | One create wins in each round trip. With eight servers it made 83 sequential creates or 906 sets a second (given). | Counters [are added to](key-layout.md), and sequential creates [share a commit](../requests/sequential-storm.md). |

Several of these became [planted defects](../testing/simulator.md#can-it-fail), which our simulator must catch.

[FDBKeeper](https://github.com/DASE-iDDS/FDBKeeper) (VLDB 2025) is the only such layer that we found with a claim to
production use: it replaced ZooKeeper under a ClickHouse cluster. It is a library inside ClickHouse, and does not speak
the wire protocol. We took one idea from it, that a parent's counters change by atomic add, so that plain creates do not
conflict. At `c205d055` its sequential creates still conflict, its watches have no log, and its cleaner also deletes
without reading the session again.

### Other replacements for ZooKeeper

| system | approach | published writes a second | why it is not the answer here |
|---|---|---|---|
| [ClickHouse Keeper](https://clickhouse.com/blog/clickhouse-keeper-a-zookeeper-alternative-written-in-cpp) | The same protocol, in C++, on Raft. | Close to ZooKeeper's, in up to 46 times less memory. | It is still one consensus group. |
| [RaftKeeper](https://github.com/JDRaftKeeper/RaftKeeper) | The same approach. | About 81,000 creates, read from a chart. | It is one group too. This was the best figure that we found behind the protocol. |
| [zetcd](https://github.com/etcd-io/zetcd) | A stateless proxy in front of etcd. | None that we found. | etcd is one group. We took its idea of [comparing each answer with a real ZooKeeper's](../testing/comparing-with-zookeeper.md). |
| [Zelos](https://engineering.fb.com/2022/06/08/developer-tools/zelos/) | ZooKeeper's API on Meta's shared log. | None for one cluster that we found. | Each replica applies the whole log. It warns that [a session's order](../requests/deep-pipelines.md) is a stronger promise than linearizability. |
| [Oxia](https://oxia-db.github.io/docs/benchmarks) | Independent shards, with an API of its own. | 184,000, 401,000 and 590,000 inserts on 3, 6 and 12 small servers. | It scales by giving up the protocol, the one order and multis, which our user's applications need. |

### One commit order over several logs

| design | how it orders commits | its price |
|---|---|---|
| [FoundationDB](https://www.foundationdb.org/files/fdb-paper.pdf) | A sequencer numbers batches, resolvers check them for conflicts, and only then are they logged. | A failure starts a recovery that pauses all writes: 3.08 s at the median, in its authors' production clusters. |
| [Calvin](https://cs.yale.edu/homes/thomson/publications/calvin-sigmod12.pdf) | Several logs take transactions in epochs of 10 ms. Every node merges them in a fixed order and executes them deterministically, so there is no two-phase commit. | A transaction's keys must be known in advance, and every epoch waits for every log. |
| [Scalog](https://www.usenix.org/conference/nsdi20/presentation/ding) | Shards store records first. A small consensus group then agrees on how far each shard has come, which fixes the order. It reports 52 million records a second, partly by emulation. | It is only a log, with no check for conflicts. An append waits for the next agreement. |
| [Aurora DSQL](https://www.allthingsdistributed.com/2025/05/just-make-it-scale-an-aurora-dsql-story.html) | A commit goes whole into any one journal, and readers merge all the journals by time. | Every stall is everyone's. A simulation of 40 hosts with occasional pauses of 1 s made 6,000 transactions a second, where a million were expected. |

### How the trusted ones are tested

FoundationDB [runs a whole cluster deterministically in one thread](https://apple.github.io/foundationdb/testing.html).
TigerBeetle does too, and yet [Jepsen found](https://jepsen.io/analyses/tigerbeetle-0.16.11) two safety bugs and seven
crashes in its real processes. Of the 17 bugs that [etcd's robustness
tests](https://github.com/etcd-io/etcd/tree/main/tests/robustness) listed when we counted, 8 were in watches.

## Choice

We found nobody who has published 150,000 durable writes a second behind ZooKeeper's protocol, and neither layer over
FoundationDB was a model to copy. [The starting design](starting-design.md) took these lessons:

1. A write must not do work for each watcher.
2. Every write and every step of cleanup must check the session inside its own commit. Electing a cleaner saves work,
   but protects nothing.
3. Sequential suffixes must have ten digits and rise in commit order, because Kafka, Solr and Curator depend on that. So
   they can be neither versionstamps nor blocks of numbers for each server.
4. A store's recovery can outlast a session's timeout, so the expiry clock must stop while the store does.
5. For the store, put each transaction whole into one of a few logs, as DSQL does, and merge them in a fixed order, as
   Calvin does. Check conflicts after the merge, so that no keys need be declared. That is [our first
   store](../store/store-design.md).
6. Test both in a [simulator](../testing/simulator.md) and [on real processes](../../experiments/checking-the-promises.md), and aim at watches and
   sessions.

## Wrong guesses

We knew DSQL's warning, and thought that a few logs and a quick failover would keep the wait for the slowest log small. It
became the floor under our latency: on six store nodes, one that was 30 ms slow took the *median* write from 27 to 71 ms
(given, at the start of the second round). The second round's design for the store is closer to Scalog, which stores first
and then orders in one thin log.
