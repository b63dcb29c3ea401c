# The words that entries use

2027-01-05 · current

The journal assumes that you know ZooKeeper. Where a database engineer has a word for something, entries use it. The code
had private words for many of these things until [it was renamed](decisions/architecture/names-and-layout.md). Those survive in old commits, so the
last column gives them, and the one before it says where to find the thing today.

| word | meaning | in the code now | in older commits |
|---|---|---|---|
| layer, server | The stateless processes that speak ZooKeeper's protocol. | `server/core` | `layer` |
| versionstamp | A committed transaction's place in the store's one order. A zxid is a versionstamp. | `VersionstampFormat` | stamp |
| read version | A point in that order at which the store can be read, for 5 s. A *fresh* one includes every acknowledged commit. | version | version |
| blind write | A write that depends on no read, and so cannot conflict. | `Transaction.blind` | |
| group | Keys that begin alike, which the built-in store [keeps together](decisions/architecture/store-contract.md#groups). | `KeyGroup` | |
| lane, round | A lane is one of the first store's several Raft logs. A round is one step of all the lanes, or in the second store one entry of its order log. | `Rounds`; there are no lanes | |
| resolver | The part of the store that checks transactions for conflicts. | `Resolver` | |
| event loop | A thread that owns some connections and all their state. A server has several. | `Loop` | |
| batch | The requests of one session that go into one transaction. | `WriteBatch` | run, order; an attempt at it is a job |
| group commit | Several sessions' batches that share one transaction. | `GroupCommit` | fold |
| owner | The event loop to which all writes of a contended node are forwarded. A *mark* in the store says that a node is contended. | `OwnerPool`, `ContentionMark`, routing key | home, knot |
| origin | The event loop that holds the client's connection. | `Router` | |
| receipt | The record in the store that [a batch was carried out](decisions/requests/exactly-once.md). | `Receipt` | |
| set record | A short-lived note that a node was set, from which other sets [work out their version](decisions/requests/hot-keys.md). | `CountRecords`, on FoundationDB only | tally |
| subscription | The store's record that [a session cares about a watch](decisions/watches/watches.md). | `WatchTables.Subscription` | follow, follower |
| crowded watch | A watch with more than eight subscribers. | high fan-out, `EventFanOut` | crowd |
| persistent watch | ZooKeeper's persistent watch, recursive or not. | `PersistentWatchRegistry` | standing watch, notice |
| session log | One session's events, kept in the store for a reconnect. | `WatchTables` | `Logs` |
| feed | The changes for [all the sessions of one event loop](decisions/watches/feeds.md). The *shared feed* has those of crowded watches, and every loop reads it. | `ChangeFeeds` | shared log |
| signal key | A key that is written so that a watch on it wakes a server. | `ChangeFeeds.signalKey` | bell |
| tick | A server's small commit, ten times a second, which is the clock by which sessions age. | `Ticker`, `StoreClock` | pulse, `Ages` |
| cleaner | The part of each server that finds silent sessions and expires them. | `SessionExpirer`, `SessionTermination` | `Cleaner`, `Ending` |
| lease | The time for which a committed heartbeat lets a server answer its session. | `Lease` | |

**The benchmarks** are `fleet` ([the main job](decisions/testing/main-job-and-target.md)), `storm`, `herd`, `hot-keys`, `rack-loss`,
`pipeline` and `bench store`, which loads the store without the layer. The *generator* is the program that makes their
load. A *chaos run* records real clients while real processes fail, and checks the record. `dev` is a whole service in
one process.

**The machines** were virtual, on hosts shared with other tenants. "Core-seconds waited for the host" is the time that the
host took away from a run, and a *crowded* host took a great deal.

**In tables,** `a / b / c` are repeated runs unless the entry says otherwise. Bold marks the option that was chosen, or
a miss.
