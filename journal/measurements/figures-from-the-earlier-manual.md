# Figures from the earlier manual

2027-01-10 · current

[The manual's rewrite](../decisions/operations/a-manual-by-task.md) kept each current figure once. These are the passages that it shortened or dropped, as they stood at commit `e4706985`.

## On one machine

Three store nodes, four servers and the load generator shared a virtual machine with 32 AMD EPYC cores and 128 GB, with default settings, three copies and fsync.
This is commit `d49ffdf5`. Each cell has three runs, none of which gave a wrong answer. At 100,000 a second the host was [quiet](../../testing/bench/README.md#a-quiet-host) in the last two.

    bin/measure signalbox --rates 76000,92000,100000,112005,125000,137000,150000

| At 100,000 writes a second | |
|---|---|
| Write median, ms | 12.5 / 10.3 / 10.8 |
| **Write p99, ms** | **30.1 / 19.7 / 20.4** |
| Read p99, ms | 21.9 / 13.6 / 13.8 |
| Write to event p99, ms | 38.1 / 38.1 / 28.8 |
| The servers' CPU for a write, µs | 111 / 104 / 104 |
| The store's | 43 / 40 / 42 |
| The generator's | 64 / 60 / 61 |
| Allocated for a write by the servers, kB | 10.2 / 10.3 / 10.2 |
| By the store | 4.1 / 4.1 / 4.1 |
| The generator's lag, p99, ms | 1.8 / 1.5 / 1.2 |
| Idle cores | 9 / 11 / 10 |
| Stolen cores | 0.03 / 0.01 / 0.01 |
| A core's slowdown | 1.26 / 1.23 / 1.22 |

| Writes a second | 76,000 | 92,000 | 112,005 | 125,000 | 137,000 | 150,000 |
|---|---|---|---|---|---|---|
| Write p99, ms | 20 / 46 / 35 | 21 / 33 / 42 | 963 / 23 / 33 | 192 / 40 / 77 | 88 / 44 / 104 | 1,090 / 293 / 700 |

A write's cost includes its reads and events. The generator's lag is part of every latency. Under this load the nodes let work gather, so the median is 10 ms even at 44,000 a second.

Each rate was [measured for ten seconds](../../testing/bench/README.md#measuring-a-change), in rising order. The first rates come while the nodes still compile, and two runs missed them. Three later runs that began at 100,000 had a p99 of 181, 236 and 23 ms there.
Version 0.5 [took turns with the first three](the-main-job-with-own-cores.md). It held 92,000 in two, and 100,000 in none.

**One run of ten minutes at 100,000 missed 25 ms.** Its write median was 10.8 ms and its p99 40.4, on commit `a2dec9be` and a host that was not quiet. Four seconds in five held the goal. The rest of this page was measured on earlier versions.

In [single runs](time-wide.md), it held 40,000 and missed 55,000 with TLS on every link. With a hundred reads for each write it held 404,000 reads a second, at a read p99 of 18 ms.

With 30 million znodes at 45,000 writes a second, the write p99 was 14.7 ms in place of 13.0, and a store node took 15.4 GiB. That is one run of 30 s, of commit `57b80036`.

### Other workloads

These are of commit `0b8b7efe`, in turn with five servers of ZooKeeper 3.9.6 on the same kind of machine. Only our three runs of setData came afterwards.

    bin/measure signalbox 'hot-keys --in-flight 1 --contenders 0 --warmup-seconds 10 --seconds 6 --keep' 'storm --plain 0 --warmup-seconds 6 --seconds 6 --keep' \
      'lone --warmup-seconds 1 --seconds 2 --keep' 'herd --warmup-rounds 2 --rounds 5 --keep' 'catch-up --warmup-rounds 2 --rounds 4 --keep' 'rack-loss --timeout-ms 8000 --keep'

| Work | Figure | Signalbox | ZooKeeper |
|---|---|---|---|
| setData at Zipf 0.99 | Sets a second | 263,000 / 278,000 / 266,000 | 44,000 / 40,000 / 45,000 |
| | p99, ms | 13 / 12 / 12 | 131 / 123 / 113 |
| 5,000 sequential creators, each deleting its last node | Creates a second | 111,000 / 119,000 / 115,000 | 21,000 / 19,000 / 20,000 |
| | Write p99, ms | 46 / 41 / 45 | 281 / 268 / 238 |
| 20,000 watchers of one node | Until the last is told, ms | 75 / 75 / 61 | 121 / 132 / 110 |
| | A bystander's write p99, ms | 40 / 39 / 39 | 136 / 109 / 96 |
| A rack expires | A bystander's write p99, ms | 73 / 62 / 87 | 1,458 / 1,393 / 1,319 |
| Reconnecting with 10,000 watches | Median, ms | 42 / 46 / 43 | 34 / 40 / 37 |
| A lone client | Write median, ms | 1.6 / 1.3 / 1.4 | 1.1 / 1.2 / 1.2 |
| | Read median, ms | 0.36 / 0.32 / 0.33 | 0.30 / 0.33 / 0.29 |

ZooKeeper is also [the quicker one](time-wide.md) for the writes of up to 128 synchronous clients, one contended lock, values of 100 kB and more, and `getAllChildrenNumber`.

### Failures under load

This is **one run** with five servers, at 68,000 writes a second and with a p99 of about 17 ms between the faults. It lost no session, and gave no wrong answer. [The journal](failures-at-full-size.md) has the command, an earlier and worse run, and the causes.

| Fault | What it cost | Goal |
|---|---|---|
| The store's leader is killed | One second with a p99 of 340 ms, and two of up to 40 | 2 s |
| A follower is killed, or a store node returns | No second's p99 passed 60 ms | 2 s |
| A server is killed | 2 s. It took **5 s** in a fresh cluster, whose servers had not yet seen many reconnects. | 3 s |
| Every process is restarted in turn | A p99 of 67 ms over all. One request in 700 failed, since servers [ran out of open files](../../docs/known-issues.md). | 100 ms |
| All store nodes are killed | Writes began 16 s after their start, and the backlog had gone after **26 s**. Every client reconnected. With `store.shard-loops=4`, the default outside `local`, a fresh cluster took 10 and 18 s. | 25 s |
| A store node restarts | It serves after **14 to 17 s**, over half of which goes on its log | 5 s |

## On separate machines

These were virtual machines on busy shared hosts, whose tunnels took about a third of each server's cores. Each row is **one run**, without TLS, and none gave a wrong answer or expired a session.
A *bare write* is eight small messages and two syncs by a write's route, through a relay that does no work, timed during the same load. [The journal](the-redesign-on-separate-machines.md) has the commits, the settings and every run.

| Cores | Sessions; znodes | Writes acknowledged a second | For | Write p50 / p99, ms | Bare write | Bare round trip |
|---|---|---|---|---|---|---|
| 62 | 60,000; 3 million | 50,065 | 10 s | 23 / 59 | 14 / 32 | 3.3 / 13 |
| 62 | | 150,088 | 10 s | 57 / 745 | 26 / 114 | 7.7 / 45 |
| 96 | | 99,900 | 12 s | 45 / 117 | 31 / 77 | 4.5 / 15 |
| 96 | | 149,596 | 12 s | 85 / 5,439 | 43 / 134 | 14 / 66 |
| 96 | | **149,851** | **10 minutes** | 48 / 475 | not timed | 7.6 / 37 |
| 254 | 500,000; 30 million | 199,582 | 10 s | 67 / 155 | 35 / 217 | 7.3 / 30 |
| 254 | | 402,597 of 500,000 | 10 s | 1,565 / 10,879 | 31 / 89 | 9.6 / 30 |

The 96 cores peaked at 178,000, and at 90,000 with version 0.3. At 70% of that peak [all store nodes lost power](the-redesign-on-separate-machines.md#faults). No acknowledged write was lost, and they served 13 s after their start.
A new leader took 0.3 s, but after a frozen one the p99 stayed in seconds for 15 s.

## Older measurements

These were made on earlier versions, so they are in the journal.

- [Version 0.2 beside 0.1 and ZooKeeper](results-of-version-0.2.md): rising rates on 64, 128 and 256 cores, ten minutes at 150,000, nodes lost at the peak, and every other workload on one machine.
- [Many reads, a lost server, a rolling restart and a lost zone](main-job-second-round.md), and the same job on quieter hosts.
- [One slow, frozen or dead store node](../decisions/store/order-log.md#the-two-real-stores-side-by-side), and the store alone on 3, 6 and 12 nodes.
- [Growing, shrinking and losing a zone](../decisions/store/layout.md#what-was-measured) under load.
- [FoundationDB as the store](../decisions/store/foundationdb.md).
- Every run of version 0.1, [on one machine](first-round-on-one-machine.md) and [on separate machines](first-round-on-separate-machines.md). Those have a lone client's latency, memory, and half an hour at the full rate.

## Imports, backups and restores

**The cut-over** has only the last round of the log to load. We measured it once, at commit `3ca75bf`, with 3 million
nodes, 6,000 sessions and 4,000 writes a second, on 32 cores that other work shared. The import caught up after 50 s.
Signalbox served **1.5 s** after the first ZooKeeper server was told to stop, of which ZooKeeper took 1.35 s to stop.
Stock clients pause between their attempts to reconnect, so the last of 60 Curator clients was answered after 5.9 s.
Each dead ZooKeeper address in a connect string can cost a Java client a second, and the end of the list one more. Servers that take over
ZooKeeper's names or addresses leave no dead one. [On separate machines, with 60,000 clients](the-redesign-on-separate-machines.md#a-cut-over-with-60000-clients), it took 1.9 s, and no session expired in it or after it. Stopping two of the five servers beforehand cost 151.
An export of that tree took 23 s. [The journal](../decisions/migration/following-zookeeper.md#what-was-measured) has every run.

The first load competes with ZooKeeper for its machine. In that run, where the new store was there too, ZooKeeper's write
p99 reached 10 s until the load was over. Leave it some cores, or begin at a quiet hour.

**The other commands** were timed on version 0.1, with 3 million nodes of 250 bytes. The built-in store and the command had
17 cores of their own. FoundationDB was timed on an earlier commit, on 14 cores that other work kept busy.

| Command | three store nodes | FoundationDB, two storage processes |
|---|---|---|
| import | **26, 27 and 27 s** | 290 s |
| restore | 18 s | |
| backup of an idle cluster, 1.2 GB | 12 s | 20,000 nodes a second |

On those busy cores and that earlier commit, the built-in store took 40 to 70 s for the import, and 38 s for a
backup under 15,000 writes a second.

A backup slows down when the store is slow to answer, but clients still feel it: write p99 went from
about 90 to 170 ms on the built-in store, and from 25 to 110 ms on that FoundationDB.

## The archive

Each figure is of one run on a busy host. The first three are from [a script](../decisions/recovery/keeping-up.py) that runs `bench fleet` beside the reader, and pauses that for a backlog.

| | Measured | On |
|---|---|---|
| The archive's lag at 92,000 writes a second, with 3 million nodes | 0.3 s, and at most 0.5 s. The archiver takes 0.4 cores. | 32 cores, three store nodes and four servers |
| Its backlog of about 20 s of those writes, or 628 MB | 4.5 s | The same |
| A [standby's](../../docs/recover/standby.md) backlog of 237 MB, from 80 ms away | 7.6 s | Six shared cores, one store node in each cluster |
| `history` of one path, in 3.1 million changes | 2.7 s | Six shared cores |
| `restore --path` of 100,000 nodes, from 3.1 million changes | 13 s | The same, one store node |
| `restore` of a whole tree of 3 million nodes | 48 s | The same |

A standby under the whole main job, and what the stream costs that job, have not been measured.

## FoundationDB

| Question | built-in | FoundationDB |
|---|---|---|
| Track record | New. | Many years in production. |
| To run | `signalbox store` on three machines. | A second system, with its own tools. |
| The data must fit in | Memory. | Its disks. |
| [The main job with 6,000 sessions, on 17 cores, in version 0.1](first-round-on-one-machine.md#on-both-stores) | 32,000 writes a second, at a p99 of 11 ms. | 4,000 at 27 ms, and about 6,000 at most. |
| Sequential creates under one parent | 69,000 a second. | 6,400. One commit at a time limits it. |
| Losing a process | [Commits resume within a second](../../store/builtin/README.md). | All commits stall: 4 to 6 s if a log process dies, 17 to 19 s if it freezes. |

Version 0.2 is [about as fast on FoundationDB as 0.1](../decisions/store/foundationdb.md#is-the-second-design-slower-here). The stalls are those of FoundationDB alone, without Signalbox. No session expires because of one, but clients are
disconnected, and some give up their sessions themselves after their timeout.

## Others

**The cost.** With TLS on every link, the main job held its p99 of 25 ms at 40,000 writes a second, but not at 55,000. That is about half of its rate without TLS.
It was [one run](time-wide.md#tls-goes-past-netty) on 32 cores, which also did the clients' TLS. A new connection takes [0.8 ms](../decisions/security/tls.md).

With three store nodes on eight crowded cores and a heap of 400 MB, five million small nodes took 53 to 101 s to copy, and 46 to 91 s to delete. Another client's p99 stayed under 25 ms. [The journal](../decisions/operations/commands-for-large-trees.md#measurements) has each run.

On one machine a small request of these takes about as long as a plain one, and a large one 3 to 5 µs for each node that it reads and 8 to 20 µs for each that it removes. [The journal](../decisions/clients/clickhouse-keepers-requests.md#what-they-cost) has the runs.

ACL checks, persistent watches, containers, backups and metrics together take
[1 or 2%](what-the-features-cost.md) more CPU in the main benchmark, which does not use them.

With round trips of 30, 60 and 80 ms, a server in the central region took 55 ms for the median write and 37 ms for a read. With that region's store node frozen, it took 158 and 121 ms, and no session expired. [The journal](../decisions/store/the-best-placed-leader.md) has the run.

## How the guides had been tested

`ReleaseTest` makes the tarball, unpacks it, and serves a client from its example configuration on its own Java. This guide,
[migrating.md](../../docs/migrate/from-zookeeper.md) and [upgrading.md](../../docs/operate/upgrade.md) have also been followed from the tarball of 0.2, on three hosts in network namespaces that had no JDK. One client
held its lock from a ZooKeeper ensemble, through an upgrade, and back to ZooKeeper. The unit's command was started by hand there, as the unit's user.

Each runbook has been followed on [local clusters](../experiments/following-the-runbooks.md), with `signalbox local` in place of systemd. `TenantsTest` follows the first three against stock Curator and kazoo. Of the ways to make room, only a delete with ZooKeeper's shell was tried, and the subtree was copied without ACLs.

`MetricsTest` has a real Prometheus scrape a real cluster with these files. It checks that every panel and every alert
finds data, and then kills an archiver and nodes, and shortens a certificate to see the alerts go off. **The dashboard has never been opened in
Grafana**, which could not be installed where this was written.

## The known issues, with their entries

**Lost data and wrong answers**

- Sequential names and versions can [go back](../bugs/recovery/bug-each-loss-had-its-own-margin.md#what-no-rule-can-mend) if a newer copy is served after an older one and finds no note of that, if a restore follows two forces, or if a parent has lost over 60 million names. Zxids can after an unnoted `--above`, or with a wrong clock.
- As with ZooKeeper, a Curator waiter that has given its session up can [take a lock with its old node](../bugs/sessions/bug-a-stalled-proxy-gave-a-lock-two-holders.md#what-is-left). It takes a request that arrives late, or a race between two threads of one client.
- After an outage of over T, a recipe other than Curator's that has given its session up can [find its old node](../bugs/sessions/bug-a-waiter-took-a-lock-with-its-old-node.md) in a queue.
- After a reboot, copies of a store's directories that were made under 0.4 [go unnoticed](../bugs/recovery/bug-old-copies-under-all-nodes-went-unnoticed.md) when they are put back, so sequential names repeat unless you run `reopen --set-back`.
- After snapshots of a store's disks are put back, [sequential names repeat](../decisions/recovery/every-cold-start-may-be-a-rollback.md#what-stays) unless a server, an archiver or a standby has run throughout, or you run `reopen --set-back`. On FoundationDB only that command helps, and without it zxids can repeat too, and a client can keep a session whose lock is gone.
- A restore, `force-rejoin` and `promote --primary-is-down` [lose the writes that they cannot reach](../../docs/recover/standby.md#promote-it), and a primary that is only cut off [serves on while that lasts](../bugs/recovery/bug-a-cut-off-primary-serves-on.md). Its fencing tokens stay lower [for a year, or less after a second disaster](../decisions/recovery/a-copy-leads-its-original.md#what-stays).
- A lone store node, or a voter that is restored with its memory, [may not notice that it has gone back](../../store/builtin/README.md#limits).
- An import [cannot see](../decisions/recovery/what-no-import-or-archive-can-know.md) some missing logs, a ZooKeeper that is started again, or without `--follow` one that is out of its reach.
- A write that a client makes before its first connection is up can [land late](../decisions/sessions/a-first-write-is-answered-at-once.md), as with ZooKeeper, if a proxy holds it and the client's close back. So can one behind an abandoned handshake [across an import](../decisions/migration/a-move-copies-the-watch-rows.md#the-checker-follows-sessions-through-all-three).
- After a loss, [an ACL's version can come again](../bugs/recovery/bug-an-acl-version-came-again-after-an-undo.md) on a node that 0.5 put back with `restore FILE --path`.

**Events**

- Across an import, watches [miss what they do at any reconnect to ZooKeeper](../../docs/migrate/from-zookeeper.md#what-arrives): a node that came and went, and the events of a persistent watch.
- A [very late list](../bugs/watches/bug-a-reply-passed-a-list-after-a-load.md) of Go or Node.js gets its events after a reply, following an import. So does [one behind two idle pings](../decisions/watches/what-no-server-can-tell-of-events.md#the-attempts), at any time.
- A client that only listens is [made to reconnect](../bugs/watches/bug-a-fast-listener-expired.md#what-is-left) when its events have no room. If it is 1.5 T behind just then, it expires at its next reconnect. Several long replays can fill a small store.
- A client that only listens is also [made to reconnect](../bugs/watches/bug-a-replay-held-back-the-shared-feed.md#what-is-left) after five minutes, once it has had a million events. Its new events wait while those are repeated: for over two minutes with nine such listeners at 8,000 events a second, and for as long as the stream lasts if their server is short of CPU.
- A live client [expires](../../docs/develop/guarantees.md#resumable) if it comes back after missing a reply for minutes, or with more events owed than there is room for.
- An event that needs a login [follows later replies](../bugs/watches/bug-a-login-behind-the-list-missed-an-event.md) if its client logs in only after its list of watches.
- A client that cuts its list of watches short of 128 kB can [get events out of order](../bugs/watches/bug-a-guess-ended-a-list-of-watches.md#what-is-left).
- After a reconnect a persistent watch [gets again](../../docs/develop/guarantees.md#persistent-and-recursive-watches) all events since its last reply, however old. [A spent watch of Go](../../docs/develop/clients.md) can fire again.
- A client that keeps setting a watch again without reading its events can [get a later change's event](../bugs/watches/bug-a-watch-set-again-got-a-later-event.md).
- A Go client's first reply after a reconnect, and rarely that of Node.js, can [take about T](../../docs/develop/clients.md).

**Sessions and locks**

- A C client that owns an ephemeral [loses its connection](../bugs/sessions/bug-a-paused-client-kept-its-lock-during-a-batch.md), though not its session, in a batch of over T/3 + 1.5 s, and so does any C client in one call that long. kazoo and Node.js can too, if they are many seconds behind in reading their replies.
- A listener on a very slow link [expires](../bugs/watches/bug-a-slow-listener-learns-late-of-a-close.md) if its server goes, and it learns that only after reading over T of buffered events. A drain runs out of time beside such a client.
- A session [ages](../../docs/develop/guarantees.md#no-early-expiry) during very short or partial outages of the store, and repeated stalls.
- With a T of 10 s or less, [a few live clients expire](../bugs/the-bugs-of-0.4.md#what-is-open) at a server that is paused for over T, after a long outage beside a dead server, or behind a proxy that checks only TCP.
- An evicted holder is [only `SUSPENDED`](../decisions/sessions/an-evicted-holder-is-only-suspended.md), and not `LOST`, before its lock passes on.
- Clients for which no server has an open file [take turns](../bugs/sessions/bug-a-full-port-expired-live-clients.md), and can still expire if very many do.
- A dead client's lock goes late [on slow disks](../bugs/sessions/bug-queued-handshake-keeps-a-lock.md), [while over 70% of calls fail](../bugs/sessions/bug-locks-stayed-while-most-calls-failed.md), [just as a server turns slow](../bugs/sessions/bug-one-slow-server-kept-locks.md) or [on starved cores](../decisions/sessions/what-no-server-can-tell-of-sessions.md), or if the network [held its last frames up](../../docs/develop/guarantees.md#prompt-cleanup).
- kazoo [stops for good](../bugs/clients/bug-a-paused-server-stopped-kazoo-in-its-login.md#still-open) if its server crashes during a SASL login.
- A flood of resumptions or TLS sockets from a client's own address can [make it expire, or its lock go late](../../docs/develop/guarantees.md#greedy-clients).
- Tens of megabytes of ephemerals can [take tens of seconds to go](../../docs/develop/guarantees.md#capacity) on a slow store. Small or watched locks go first.

**Guards**

- Under an operator's limit, the release of a lock can [wait for up to T/3](../../docs/operate/tenants.md#what-a-client-sees).
- A stranger can [use up a user's rates](../../docs/operate/tenants.md#limits) with over 32 wrong passwords from her own address, or 1,024 from many. One with many sessions can [fill the store with watches, or shut out a small client](../../docs/reference/limits.md).
- No limit counts [logins, lists of watches or events](../decisions/capacity/limits-for-tenants.md#left-open).
- Deleting many watched nodes whose paths have kilobytes can [add half to a store that is full already](../experiments/testing-the-servers-of-0.6.md#deletes-of-watched-nodes-can-overfill-a-store).
- Thousands of sessions that all read large nodes at once can take [memory beyond the heap's shares](../../docs/reference/limits.md). A crash loses [the audit log's last lines](../../docs/operate/security.md#the-audit-log).

**Outages and refusals**

- A store node once [stayed behind](../bugs/store/bug-a-store-node-stayed-behind.md), for no known cause.
- After all store nodes have crashed, service [takes 10 to 16 s to return](failures-at-full-size.md#the-whole-store), and clients may give up sooner.
- On FoundationDB, a [knob that is raised out of sight](../bugs/store/bug-a-batch-for-every-commit-stopped-foundationdb.md) can stop every server until a restore.
- After an import, a restore, a move or a promotion, a TTL node can [stay for up to its whole TTL longer](../bugs/recovery/bug-a-loaded-ttl-node-went-early.md). So can one from before an upgrade.
- `tree cp` and `tree load` can [leave out the children of a node with a short TTL](../experiments/breaking-the-tree-commands.md), which they then list.
- On slow disks a write to a node [starves](../bugs/requests/bug-ending-sessions-starve-a-parents-writes.md) while the owners of its children keep expiring, [above all a `setACL`](../bugs/sessions/bug-new-acls-kept-locks-on-slow-disks.md).
- A restarted cache can be [refused its watches](../bugs/watches/bug-a-restarted-cache-was-refused-its-watches.md) until its old session has expired.
- Beside many greedy clients, a small request [waits for 2 to 6 s](../bugs/capacity/bug-greedy-clients-together-filled-the-heap.md#still-open).
- A client that keeps moving [can get as little as 55% of its limit](../bugs/capacity/bug-a-moving-client-gets-less-than-its-rate.md).
- A full store still takes [every new session and two small ephemerals of each](../../docs/develop/guarantees.md#a-full-store), so [a crowd of them](../bugs/capacity/bug-a-crowd-of-sessions-outgrows-a-full-store.md) can take a small store's nodes past `store.memory`, and keep a replaced one from catching up.
- A store node whose small disk was filled [stays out after the data are deleted](../bugs/capacity/bug-a-stale-node-kept-an-empty-store-full.md), until it gets room or is wiped.
- A multi of over 25,000 events can be [refused under a few watchers](../bugs/watches/bug-eight-watchers-refused-a-multi.md), though it passes under many.
- After both its links to the store are reset, a server can go on following nodes outside its own zone, which is slower.
- A store that is left with one voter [admits only listed nodes](../../docs/operate/resize.md#growing-from-one-node).
