# Every operation beside ZooKeeper

2027-01-10 · current

## The problem

[The first survey](../../measurements/time-wide.md) was a script in the journal, which nobody could run on a subset or in turns. It had no load of ClickHouse's shape, no operator's commands, and had run on crowded cores.

## How

It is now [part of the benchmark](../../../testing/bench/README.md#the-survey). The stock client shares a jar with ZooKeeper's server, so `bin/measure` starts it with the jars of the reference ensemble, and nothing new ships. `SurveyTest` shows that its checks pass on ZooKeeper, and fail on changed replies.

    bin/measure signalbox --servers 3 --heap 4g 'survey --warmup-seconds 0.7 --seconds 0.8 warm:32:8 calls large pipelines multis listings watches'

These are **single, short runs** of 8d3b6167, on 32 AMD EPYC cores without other work, of which the host took under one. The compilers were still busy. No answer was wrong.
That commit has none of the changes for a few clients that wait. Each figure is our rate over that of ZooKeeper 3.9.6.

| Kind | Rows |
|---|---|
| Small reads | `exists:12` 1.09, `sync:12` 1.57, `getacl:12` 1.17, `ephemerals:8:200` 1.00, `mix:32:100` 0.87 |
| Small writes | `setacl:12` **0.79**, `create:8:100` **0.72**, `wide:8:50000` **0.72**, `sequential:12:100` **0.59**, `counter:8` 1.16, `lock:32:8` 0.95, `churn:8` 1.12 |
| Large values | `get:8:10000` **0.61**, `get:4:1000000` **0.37**, `set:8:10000` 0.86, `set:4:1000000` **0.47**, `pget:4:16000:200` 1.65, `pset:4:16000:200` **0.59**, `pcreate:1:16000:2000` 1.37, `beside:1:16000:2000` 1.24 |
| Pipelines of 1,000 | `pset` 5.4, `pget` 6.5, `aclset` 6.4, `aclget` 6.4, `pcreate` 8.1, `deep` 6.7 |
| Pipelines of 10 | `pset` 1.22, `pget` 1.97 |
| Multis | `multi:8:100:10` 1.07, `multi:4:100:1000` 1.24, `multicreate:4:100:1000` 2.17, `multiget:8:100:10` 1.16, `multiget:4:100:1000` **0.63** |
| Listings | `list:8:100` 0.98, `list:8:2000` 1.18, `list:4:50000` 1.25, `relist:8:1000` **0.76**, `count:4:50000` **0.17**, `counttree:4:10:4` **0.39** |
| Watches | `watch:8:100:1` **0.63**, `watch:4:100:500` 4.7, `addwatch:8` **0.44**, `persistent:4:4:100` 2.9, `persistent:4:32:100` 2.7, `cache:2:10000:1000` 5.1 |
| ClickHouse's shape | 2.38: 34,400 of the 45,000 calls a second, with a p50 of 21 ms and a p99 of 548, against 14,500 with a p50 of 1.1 s |
| With TLS on every link | `get:1:100` **0.64**, `get:32:100` **0.34**, `set:32:100` **0.34**, `lock:24:1` **0.35**, `get:8:150000` **0.71**, `set:8:150000` 0.85, `pget:4:100:1000` **0.73**, `pget:32:100:10` 0.99, `pset:4:100:1000` 3.2, `multi:8:100:10` 1.12, `list:8:2000` 1.09, `persistent:4:32:100` 3.1, `churn:8` 1.39 |

## The rows under 0.8

ZooKeeper answers a read from the memory of the server that was asked, and that may be stale. We ask the store. A ratio below that is called a floor only where it follows from counts. None is a measured limit.

| Rows | Why | Floor |
|---|---|---|
| `count`, `counttree` | A scan for each znode. | [About 0.3](../requests/counting-descendants.md#the-floor) on a small tree. |
| `addwatch` | To add a watch and to remove it are each a synced commit, since events outlast a server. ZooKeeper notes them in memory. | The rate of our writes over that of its reads. `setacl` over its `getacl` is 0.30, so this row is there. |
| `watch:8:100:1` | A round has three commits, for the parent, the subscription and the create. ZooKeeper has two. | Two thirds of the ratio of a plain write. |
| Large gets | The bytes cross two sockets, and ZooKeeper's one. With the client's own work that is four crossings of the kernel against two. | About 0.5. A megabyte is below it, at 7.5 ms of CPU against 2.1. The store's answer grew by doubling, and was copied three more times before it left. |
| Large sets | The bytes cross four sockets: to the server, and from there to three replicas. ZooKeeper's cross three or four. Each replica also keeps the old value for 5 s. | No floor explains 0.47. A megabyte takes 27 ms of CPU against 12, most of it copies and fresh buffers, of which none has over 5%. |
| `multiget:4:100:1000` | A scan for each znode, at 5 µs in all against 2. Server and store work one after the other. | About 0.65 unless they overlap. |
| Small writes, `relist`, and the small rows with TLS | They wait for hand-overs, for gathering, and for a write's two trips. | None. [Later changes](../requests/a-few-clients-that-wait.md) aim at those, and these rows have not been run since. |

## What was mended

**Counts** have [their own entry](../requests/counting-descendants.md).

**A large znode's chunks come in one trip.** A page of the store ends after three, so a megabyte took four trips in a row after those for its Stat. Now it asks for all the pieces at once.
In three turns each on crowded cores, a lone client made 46, 62 and 55 gets a second before, and 80, 88 and 58 after. Four clients gained nothing: 212, 290 and 158 before, and 207, 241 and 175 after.

**A multi goes straight to the owner of its log.** A loop learned a route only from batches with one kind of access. So every multi of ClickHouse's shape was read and decided on its own loop, and then redirected.
Now the sequential creates of a batch's first call teach their routes too. In `SharedLogTest` 500 multis had 500 redirects, and now have none. That saves each a trip and a decision.
It did not raise their rate there, since the owner commits one group of a log at a time, and the other replica's wait hid the trip.

**`tree cp`, `rm` and `load` write on three loops.** These are seconds, with the start of the JVM, for a tree with ten children to a znode. Each is one run on the same 32 cores.

| | `load` | `cp` | `rm` |
|---|---|---|---|
| A million znodes, one loop | 11.0 | 9.0 | 6.1 |
| A million, three loops | 10.0 | 7.0 | 5.7 |
| Five million, three loops | 34.5 | **24.2** | **21.8** |

The goal was a minute. [The earlier 90 to 100 s](../operations/commands-for-large-trees.md) were mostly a crowded machine's: one loop would have met it here too.

## The operator's commands

    bin/measure signalbox --servers 1 'commands 1000000'

`status`, `inspect sessions`, `inspect watchers`, `tree get` and `tree ls` took 1.3 to 1.5 s, and `inspect cluster` 2.4. On the million znodes `du` took 4.0 s, `find` and `dump` 4.7, `backup` 5.2 and `diff` 6.2.
`import`, `export`, `restore` and the commands that change a cluster were not timed, nor was any with TLS.

The short ones are nearly all start-up: `status` loads 4,671 classes, evenly over its time. The nodes' class cache can be used with the serial collector if compressed pointers are off, but it saved only an eighth of the CPU, so we left it.
A cache that is trained on the commands is the next thing to try.

## Wrong guesses

- **That large listings were the next worst row.** They are faster than ZooKeeper's.
- **That ClickHouse's shape would be held up by its listings or by conflicts.** In a smaller run a server had 12 conflicts in 4,762 commits, and 3,670 redirects.
