# The goals, and what we were given

2027-01-05 · current

Entries often say that a result meets or misses "the goal". This page lists those goals, round by round, and says where
each number came from. There are three kinds of number in the journal:

- A **goal** was set for us before the work began. We did not choose it, and did not move it.
- A **given** figure was measured before the round began, outside this repository and with other programs, mostly in
  short single runs on shared virtual machines. We cannot repeat it from here. Entries mark it as "given".
- Everything else is **measured** by us with the tools in this repository, unless an entry calls it an estimate.

## The user, and the promises

The user is Tollgate Freight, a fictional logistics firm. It has 60,000 sessions from 40,000 processes and 3 million
nodes, and needs 150,000 writes a second. Its ZooKeeper stalls near 20,000. If a watch event arrives out of order, or a
lock outlives its dead owner, two dispatchers run the same route. Its applications and clients must not change.

Ten promises come before any speed. A fault may cost time, but never a right answer.
[The guarantees](../../../docs/develop/guarantees.md) state each one exactly, and entries use these names in italics.

| name | promise |
|---|---|
| *durable* | An acknowledged write is committed once, and survives the crash of any node. |
| *atomic* | A multi is applied entirely or not at all. |
| *ordered* | A session's replies and events arrive in commit order. |
| *event-first* | A session sees a node's event before any read that shows the change. |
| *resumable* | Reconnecting to another server within the timeout loses no event and repeats none. |
| *no-early-expiry* | A session expires only after the store has seen no heartbeat for its full timeout. |
| *prompt-cleanup* | Its ephemerals are gone by its last heartbeat + its timeout + 5 s. |
| *final* | An expired session never succeeds at another operation, not even a read. |
| *sequential* | Sequential names under a parent are unique, and rise in commit order. |
| *fresh* | Every read is linearizable. Without the store, requests wait or are refused. |

## The system to beat (given)

This is ZooKeeper 3.9.6 with fsync, tuned, on separate machines of 8 cores unless the row says otherwise. Its reads were
allowed to be stale. A round trip between those machines took 1.4 ms, and an fsync 0.7 to 1.5 ms.

| load | servers | result |
|---|---|---|
| A mixed job with 60,000 sessions, 3 million nodes and 700,000 watches | 5 | The p99 was 16 ms at 5,000 writes a second, 27 at 10,000 and 109 at 20,000. It saturated at 23,000. |
| The same with 45,000 sessions, on one machine of 32 cores | 3 | It saturated at 17,000. |
| setData alone, at Zipf 0.99 | 3 | It saturated at 94,000. |
| 5,000 sequential creators under one parent | 3 | It made 33,000 to 38,000 creates a second. |
| Four sessions with 1,000 requests in flight each | 3 | It made 28,000 writes a second. |
| 20,000 watchers of one directory | 3 | The last event took 166 ms and the last new listing 465. Other clients' p99 was 115 ms. |
| 3,000 sessions of 20 ephemerals lost at once | 3 | The last deletion came 3.1 s after the timeout. Other clients' p99 was 823 ms. |
| The leader killed at 10,000 writes a second | 5 | Writes all but stopped for 19 s, and 2,084 live sessions expired. |

Our own benchmark [saturates ZooKeeper sooner](../testing/main-job-and-target.md) than that mixed job did, so entries compare with a
ZooKeeper that ran in the same hour.

## The first round (2027-01-04, to `c05ab9a`)

The results are measured, on various commits near the round's end. They are copied from the entries linked, and from
the records of the runs [on one machine](../../measurements/first-round-on-one-machine.md) and [on separate machines](../../measurements/first-round-on-separate-machines.md).

**The main job** is the benchmark [`fleet`](../testing/main-job-and-target.md), with three copies of the data and fsync.

| goal | measured | verdict |
|---|---|---|
| 150,000 writes a second for ten minutes, on 128 cores | 149,918 of 150,000 offered, and as many for twenty minutes more | met |
| Write and read p99 of 25 ms at that rate | 77 and 51 ms | **missed** |
| A p99 of 100 ms from a write to its event | 77 ms, and then 101 and 121 | met in the first ten minutes |
| On one machine, five times ZooKeeper's saturation within that p99 | [2.9 to 4.4 times](../../measurements/a-full-machine.md) | **missed** |
| Four times the machines give 3.2 times the rate, and reach for 500,000 | 2.1 times, and 319,000 | **missed** |
| Writes resume within 1 s of losing a store node | 0.36 to 0.57 s | met |
| The p99 is back within 5 s | 2 to 4 s after a kill, and 8 s after a freeze | **missed** for a freeze |
| A dead server's sessions are served elsewhere within 5 s, and none expires | about 2 s | met |
| 50,000 writes with 500,000 reads a second, within the same p99 | those rates, at 95 and 67 ms | **missed** |
| [Overload](../capacity/overload.md): 90% of the peak when offered twice the peak | 94% on separate machines, and 85% on one server | met on separate machines |
| At most 1 kB for a node in each copy, and 20 kB for an idle session | [555 and 5,806 bytes](../testing/measuring-overload-and-memory.md) | met |
| A restarted store node serves within 30 s | 20 and 21 s at the target rate, and 31 to 42 s after an overload on a crowded machine | met at the target |

**The failures that bite at scale** were measured on one machine, beside three ZooKeeper servers. *Bystanders* are
clients that take no part in the event.

| goal | measured | verdict |
|---|---|---|
| [Rack loss](../sessions/rack-loss.md): all ephemerals gone 3 s after the timeout, and bystanders' p99 under 100 ms | 2.4 s, and 76 to 90 ms | met |
| The same for one session with 100,000 ephemerals | 2.5 to 3.2 s | **missed** in one run of three |
| [The herd](../watches/herd.md): told sooner than by ZooKeeper, and bystanders' p99 under 50 ms | 61 to 70 ms against 86 to 96, and 29 to 33 ms | met, but 54 ms once with reconnects |
| [The storm](../requests/sequential-storm.md): 1.5 times ZooKeeper's rate, at under 1.1 attempts a commit | 1.8 to 2.1 times, at 1.001 | met |
| [Hot keys](../requests/hot-keys.md): twice ZooKeeper's rate, and nobody starves | 3.6 to 4.2 times | met |
| [Deep pipelines](../requests/deep-pipelines.md): as fast as ZooKeeper | 10 to 11 times | met |

**The store and the rest.**

| goal | measured | verdict |
|---|---|---|
| 300,000 transactions a second on one machine, with under 0.1% false conflicts | 525,706 to 560,614, with 6 to 10 in a million | met |
| [Twice the store nodes give 1.7 times the rate](../../measurements/scaling-the-store.md) | 1.92 and 1.73 on nodes of 8 cores; 1.76 and 1.59 on nodes of 4 | **partly** |
| A disk ten times slower raises the p99 by less than half | [so it did, after the first 2 s](../../measurements/store-on-separate-machines.md#a-slow-disk-again) | **mostly** |
| A store of about 5,000 lines | [9,600](../store/store-design.md) | **missed** |
| ACLs, persistent watches, backups and metrics cost `fleet` at most 5% | [1 or 2%](../../measurements/what-the-features-cost.md) | met |
| [Import](../migration/import.md) 3 million nodes in under a minute | 26 to 27 s, but 290 s into FoundationDB | met on our store |
| On [FoundationDB](../store/foundationdb.md), 50 times fdb-zk's 83 sequential creates a second | 6,105 to 6,524 | met |
| 10,000 [simulator](../testing/simulator.md) seeds, and [30 minutes of real faults](../../experiments/checking-the-promises.md), break no promise | none was broken after the fixes | met, but see below |

## The second round (from 2027-01-05)

An independent check of `c05ab9a` set these goals, so every starting figure here is **given**. It found no lost write,
stale read or lost event. It did find broken promises that none of our tests saw. T is the session's timeout. The results
belong to [the round's own entries](../../history.md#the-second-round); a goal that is listed here is not thereby met.

**No lock outlives its dead owner.** These come before all work on speed.

| fault | what happened at `c05ab9a` |
|---|---|
| A lost rack whose sessions hold 1,000 watches each | Cleanup took until T + 7.6 to 13.4 s. ZooKeeper took T + 1.8. |
| A store with 350 ms added to each fsync, and T = 30 s | A dead client's node lasted until T + 15 s. ZooKeeper took T + 0.4. |
| A server that was paused for nearly T, with a dead client's ping waiting | The lock lasted 59.7 s at T = 30 s. ZooKeeper took 30.2. |
| Clients that add and drop a persistent watch 100 times a second | Cleanup was aborted for 30 s, until they stopped. |
| A handshake and a write that wait at a server which is cut off | After the heal, the old write overwrote a newer one. |
| A server that is up before `import` | It served an empty tree, so a lock got a second owner. |
| 24 restores beside a live tree on FoundationDB | Each doubled the age of its zxids, until a new tree refused backups. |
| An outage of only part of the store | 7 of 10 live sessions expired. |

**No one client or slow disk stops the service.** At `c05ab9a`, 70 ms added to the fsyncs of two store nodes stopped all
writes, 701 creates of 1 MB put a small store into a crash loop, and several kinds of greedy client killed a server. The
store must keep serving with fsyncs of 500 ms. Beside greedy clients no node may die, no honest session may expire, and
no honest request may wait over 3 s. All of this may cost `fleet` 3%.

**A store whose commit waits for a majority, and never for the slowest.**

| figure | at `c05ab9a` | goal |
|---|---|---|
| A commit under `fleet` at 150,000 writes a second | 13 to 15 ms | at most 55% of that, at the mean and at p99 |
| One store node 30 ms slow, losing 5% of its packets, or on a disk 20 times slower | the slow node took the median write from 27 to 71 ms | write p99 within 1.5 times its usual value after 3 s |
| Commits resume after a node is killed or frozen | | within 0.5 s |
| Each doubling from 3 to 12 nodes | | 1.8 times, or the resolver's limit |
| The store's CPU for a write | 75 µs | 50 µs |
| A lone write on three nodes | | no slower |

**The main job, fast.**

| figure | at `c05ab9a` | goal |
|---|---|---|
| At 150,000 writes a second on 128 cores: write p50, write p99, read p99 | 28, 76, 55 ms | 14, 25, 25 ms, and on any machines at most half of `c05ab9a`'s |
| At 5,000 a second: write p50, read p50 | 11, 10 ms (ZooKeeper 6, 2) | 8, 7 ms |
| At 50,000 writes with 500,000 reads a second: write and read p99 | 95, 67 ms | 25 ms |
| Four times the machines | 2.1 times, 319,000 at most | 3.2 times, 500,000 |
| A server's CPU for a write | 139 µs | 100 µs |
| One machine, at five times ZooKeeper's saturation: write p99 | 46 ms | 25 ms |
| A node lost at the peak: time until the p99 is back | 2 to 11 s | 3 s |
| A rolling restart: p99 | 2.2 s | 250 ms, with sessions within 20% of even a minute later |
| Catching up on 10,000 watches after a reconnect | 9 times ZooKeeper's time | 2 times, with bystanders' p99 under 100 ms |
| Rack loss on a new cluster: last deletion, bystanders' p99 | T + 3.3 s, 170 ms | T + 2.5 s, 100 ms |
| setData at Zipf 0.99, with one request in flight for each session | 1.9 times ZooKeeper | 3 times |

**Growing, and losing a zone.** The store should go from 3 nodes to 6 and back under 100,000 writes a second, each way
within 2 minutes and at no more than twice the usual p99. If one zone of three is lost, writes should resume within 1 s
and no live session should expire. Five copies should survive any two failures; at `c05ab9a`, 12 of the 15 pairs of
failures among six nodes stopped every write.

**A release.** An operator should be able to install a tarball, upgrade one node at a time, see who holds a lock, and
export back to ZooKeeper. The cut-over from ZooKeeper should take under 5 s for 3 million nodes, where the import took
33 s. Quotas, Kerberos, an audit log and requests of 4 MB complete the list.

**The evidence.** On the final code, 100,000 new simulator seeds, all planted defects, 30 minutes of real faults under
load and an independent check should find no broken promise.
