# The promises of 0.6, checked against clients' records

2027-01-10 · current

A model that wrote none of the product listed what the brief and the guides promise, and checked records of clients' requests against that list, on real processes under faults.
Each run was made once. The scripts are in [closing-check-promises](closing-check-promises/run.sh).

**The commit is 67cff7e3. No run found a lost write, a stale or wrong answer, a lost event or a lock with two holders. But deadlines were missed, and FoundationDB is only partly checked.**

- With five voters, the rack's last ephemeral went at T + 7.3 s, where T + 5 s is promised. With three copies it went at T + 4.9 s.
- FoundationDB collapsed under the planned load, before any fault, and live clients gave up their sessions.
- On FoundationDB the rack failed too, with late deletions and lost sessions. The herd and the storm were not run there on this commit.

The machine was not idle, as it should have been. The runs had 18 of its 32 cores, other tests ran on those too, and the load average was mostly 55 to 110. The host stole up to 2.9 cores.
So *record* ran with `--undisturbed=false`, which excuses a late cleanup during a pause of all writes. A fix to the sending of TLS frames landed later, and none of these runs has it.

## The checks

| Name | What it is |
|---|---|
| *record* | `signalbox chaos --keeper-clients`. It keeps every frame of 30 or 50 clients, rebuilds the tree, and compares each answer and event with it. One client in five is the official Java client. |
| *fleet* | `bench fleet --strict`, with 3,000 sessions and 100,000 znodes. It offers 10,000 writes a second, or 2,000 on FoundationDB, and checks its own answers. |
| *stock* | Unmodified kazoo, Curator, Go and Node.js clients, 13 sessions in all. [The checker](closing-check-promises/stock.py) wants no stale read, no version or name twice, whole multis, an event for each watch of Go and Node.js, one holder of each lock of kazoo and Curator, and final versions that match the acknowledged writes. |
| *pages* | [Four bare clients](closing-check-promises/wire.py) list 30,000 children page by page, by cursor and by last name. Other children come and go, and 3% of pages follow a reconnect. |
| *rack* | `bench rack-loss`: 3,000 sessions with 20 watched ephemerals each fall silent. A fourth server has no clients, and [is paused](closing-check-promises/cleaner.py) for 0.5 to 4 s whenever it has expired a session. |
| *edge* | Beside the rack, 300 sessions with 20 ephemerals each keep coming back between 0.5 s before their timeout and 3.5 s after it. One that resumes must have all 20. One that is told "expired" must have none, and must have had its whole timeout. |
| *herd* | `bench herd`: 20,000 watchers of one directory's children and data. Each change is undone at once, and a tenth of the watchers move at each. A server is killed, the store's leader is paused, and a server is cut off. |
| *storm* | `bench storm`: 5,000 sequential creators. The leader is killed, a server paused, the leader cut off, a server killed, and a store node wiped. |

Each set-up has two runs. *Chaos* has *record*, *fleet*, *stock*, *pages* and backups, with 270 s of random faults. *Cases* has *rack*, *herd* and *storm* in turn, with *record*, *stock* and *pages* beside them.
The set-ups are three copies on three nodes, five voters with three copies, and FoundationDB with three processes and two copies. FoundationDB's processes are only killed and paused, so a kill stands for a wipe and a pause for a cut.

## The runs

| Run | Seed | Faults | Requests in *record* | Other load | Result |
|---|---|---|---|---|---|
| Chaos, three copies | 8601 | 19 | 171,062 | *Fleet*: 2,302,998 writes and 969,468 events | Held. |
| Chaos, five voters | 8603 | 19 | 181,137 | *Fleet*: 2,326,467 writes and 1,136,335 events | Held. |
| Cases, three copies | 8602 | 8, and 4 pauses of the cleaner | 104,832 | *Herd*: 1,200,000 events. *Storm*: 1,472,592 names | Held. |
| Cases, five voters | 8604 | 8, and 5 pauses of the cleaner | 101,731 | *Herd*: 1,200,000 events. *Storm*: 1,525,819 names | ***Rack* failed.** The rest held. |

Each chaos run killed, paused, cut off and drained servers, and killed all of them. It paused, cut off and drained a store node, killed all of them, restarted one beside another that was down, and brought back one old and one empty disk.

### The late rack

With five voters, 19,789 events of deletions came after T + 5 s. The median deletion took T + 3.8 s, and none was early. The load average rose from 80 to 108 meanwhile, and the bystanders' write p99 was 533 ms.
The guides except starved cores, and that is the likely cause. We have not shown it: there was no quiet machine on which to tell it from the effect of the paused cleaner.
All three racks of full size on the built-in store, the rehearsal's included, took T + 4.9 s or more.

The paused server expired sessions of *edge*, but was paused while most of the rack fell due. Nothing made sure that a pause fell between a scan and its commit.

### FoundationDB

**The planned chaos run failed** (seed 8605, at a load average of about 60). *Fleet* offered 2,000 writes a second, and got under 300 from the first second. After a minute almost nothing was answered, and 2,032 of its 3,000 sessions were given up or expired.
The recorded clients could not connect, so no fault was caused and there is no record. Three processes on shared cores are a small FoundationDB, but the rate fell to nearly nothing and did not level off. We did not find out why, nor whether 0.5 does the same.

Our script then hung for six minutes, which left no time for the planned cases. Two **lighter** runs followed. They do not replace those.

| Run | Load | Result |
|---|---|---|
| Chaos for 80 s, seed 8611, at a load average of 35 | *Fleet* had 300 sessions and 100 writes a second. | Held, in all 14 of *record*'s checks, over 32,330 requests and 11 faults. So did *fleet*, *stock*, *pages* and one backup. |
| Cases, seed 8612, at a load average of about 32 | The rack had its full size, but only 100 bystanders with 50 writes a second. | ***Rack* failed.** The first late deletion came at T + 6.8 s. Two minutes after the timeout it was still not over, and had counted 10,607 wrong answers. Of those, 3,156 were live sessions that expired or were given up. We stopped it for lack of time, before its audit and before any verdict of *record*, *stock* or *edge*. |

So **the brief's rack at full size has not been shown to work on FoundationDB.** That needs a run on an idle machine, with a larger FoundationDB, in turn with 0.5.

## Each promise and its check

The results and counts are those of the four runs on the built-in store. FoundationDB's are [above](#foundationdb).

| Promise | Source | Checked by | Result |
|---|---|---|---|
| *durable* | Brief | *record*, *fleet*, *stock*, *storm* | Held: 168,738 writes acknowledged before a node fault. |
| *atomic* | Brief | *record*, *fleet*, *stock* | Held: 26,317 multis refused or left unanswered. |
| *ordered* | Brief | *record*, *fleet*, *herd* | Held: 942,355 replies to pipelined requests, and events. |
| *event-first*, also for 20,000 watchers and A-B-A | Brief | *record*, *fleet*, *herd* | Held: 662,054 events followed by a reply. |
| *resumable* | Brief | *record*, *herd*, *stock* | Held: 264,062 events for watches carried over a reconnect. |
| *no-early-expiry*, also beside a paused cleaner | Brief | *record*, *rack*, *edge* | Held: 948 sessions resumed or expired. In *edge*, 2,032 came back in time and 2,037 expired. |
| *prompt-cleanup* | Brief | *record*, *rack* | **Failed in *rack* with five voters.** *Record* saw 10,089 ephemerals go in time. |
| *final* | Brief | *record*, *edge* | Held: 685 attempts by expired sessions. |
| *sequential*, also for 5,000 creators | Brief | *record*, *stock*, *storm* | Held: 30,003 sequential names. *Storm* made 2,998,411 more. |
| *fresh* | Brief | *record*, *fleet*, *stock* | Held: 307,027 reads sent during a node fault. |
| One holder of a lock | Brief | *record*, *fleet*, *stock* | Held: 2,612 locks that changed hands. |
| Stock clients and recipes work unchanged | Brief | *stock*, *record* | Held: 124,128 answers. |
| An old or empty disk costs no right answer | Guarantees | *record*, with two old disks and four empty ones | Held. |
| Persistent watches, containers and TTL nodes | Guarantees | *record* | Held, as part of the above. |
| Keeper's opcodes and multi read | ClickHouse | *record*, in which two clients of five send them | Held, as part of the above. |
| Pages list each lasting child once, in order | Compatibility | *pages* | Held: 823 listings of 91,065 pages, 2,679 of them after a reconnect. |
| ACLs hold at each zxid | Security | *record*, on one znode | Held: 6,003 requests that an ACL had to refuse. |
| A backup is the tree at one zxid | Backups | *record* | Held: 8 backups. |
| Clients are served again after faults | Guarantees | *record* | Held: 160 clients served after the faults. |

### Promises that these runs did not check

The tests named here belong to `bin/test`, were written with the code, and were not run for this page.

| Promise | Guide | What covers it |
|---|---|---|
| A full store refuses growth and still coordinates | [Guarantees](../../docs/develop/guarantees.md#a-full-store) | `FullStoreTest`, `OverfullStoreTest`, `ReserveTest`, `CrowdedFullStoreTest` |
| A greedy client stops no server and expires nobody | [Guarantees](../../docs/develop/guarantees.md#greedy-clients) | `GreedyClientsTest`, and `bench greedy` at night |
| An outage does not count towards a timeout, and a session outlives each frame by 2T/3 | [Guarantees](../../docs/develop/guarantees.md#no-early-expiry) | `SessionLifeTest` and the simulator. A record shows only that a session lasts T. |
| The deadlines on slow disks, and writes within 0.5 s of the leader's loss | [Guarantees](../../docs/develop/guarantees.md#capacity) | `SlowServiceTest`, `SlowHardwareTest`, `bin/measure faults` |
| Fencing tokens rise across an import, an export, a restore, a promotion and a rollback | [Guarantees](../../docs/develop/guarantees.md#fencing-tokens) | `ImportTest`, `ExportTest`, `PromotionJumpTest`, `SnapshotRollbackTest` |
| Answers match ZooKeeper's, quotas are exact, and the size limits hold | [Compatibility](../../docs/develop/compatibility.md) | `DifferentialTest`, `QuotaTest`, `NewQuotaRaceTest`, `SizeLimitsTest` |
| Five copies survive two failures, any zone may be lost, and the store resizes while it serves | [Redundancy](../../docs/operate/redundancy.md) | `FiveCopiesChaosTest`, `ResizingChaosTest`, the store's fault suite |
| Five voters need no operator when one node is down and another loses power | [Redundancy](../../docs/operate/redundancy.md#five-voters) | `FiveVotersTest`, in virtual time |
| `force-rejoin`, and a lone node's refusal of a damaged disk | [Store failures](../../docs/recover/store-failures.md) | `ForceTest`, `DamagedDiskTest`, `BadDiskTest` |
| Upgrades and rollbacks keep sessions, and old formats open whole | [Upgrading](../../docs/operate/upgrade.md) | `UpgradeTest`, `OldReleasesTest`, and another part of the closing check |
| `roll`, `may-stop`, rebalancing and combined nodes | [Rolling](../../docs/operate/roll.md) | `RollTest`, `MayStopTest`, `RebalanceTest`, `CombinedNodesTest` |
| Import, export, restore, S3, the archive, undo, the standby and `tree` | [Backups](../../docs/recover/backup.md) and the pages beside it | `FollowingImportTest`, `BackupAndRestoreTest`, `S3BackupTest`, `ArchiveAndUndoTest`, `StandbyAndPromoteTest`, `TreeTest` |
| Limits, bans and evictions | [Many teams](../../docs/operate/tenants.md) | `TenantsTest`, `EvictionTest` |
| TLS, Kerberos, required logins, the PROXY protocol and the audit log | [Security](../../docs/operate/security.md) | `TlsTest`, `KerberosTest`, `LoginRequiredTest`, `HaproxyTest`, `AuditTest` |
| Health checks, `status`, metrics, the slow log, the console and the configuration | [Monitoring](../../docs/operate/monitoring.md) | `MonitoringTest`, `StatusTest`, `SlowLogTest`, `ConsoleTest`, `ConfigurationTest` |

We know of no check at all for these:

- The Keeper opcodes 500, 501 and 504 to 507 as a real ClickHouse sends them, and pages as LinkedIn's client asks for them. Only our own clients send those.
- FoundationDB with a cut network, or with a wiped or old disk.
- The chart under a real kubelet, the image, and the systemd unit.

A real loss of power was not tried on this version. The C client ran under no fault but that of `ToursTest`.

## What the guides promise less of than in 0.5

| Subject | 0.5 | Now |
|---|---|---|
| Events across an import | A session whose persistent watch may have missed a change expires. | It lives on and misses the events, as with ZooKeeper. A one-shot watch reports only the latest change. The changelog says so. |
| A late write | Only behind an abandoned handshake for a new session. | Also behind an abandoned handshake during an import. |
| A Go client whose list names a persistent watch | No exception. | It expires if that list is delayed for over 2 T while its pings are not. |
| Go's spent watches | They fire again if two connections break in the middle of a long list. | They also can if Go draws the same order for two long lists. Go or Node.js may have to reconnect once more. |
| A store that is 20% past full | 16 ephemerals of 2 kB for each session. | Two of 512 bytes, or 16 until the cluster has gained a few thousand. |
| A store that is 30% past full | Sessions open, and deletes go on. | New sessions and ephemerals are refused, and so are some deletes of watched znodes. |
| `/keeper` | An ordinary path. | Nobody can create it. |
| Small requests beside greedy clients | An aim of 3 s, not always met. | They "may wait for seconds". |

The rollback to disk snapshots and the gaps in the guard for Curator's locks are new among the exceptions, but 0.5 had them as known issues.

## The store's reused files

Checkpoints and log segments are written over old files, so a lost write leaves old bytes and not zeros. We found no fault.

**The simulated disk never showed that.** At a power loss it scrambled sectors or filled them with zeros. In a reused file it either kept the unsynced tail after all, or dropped the old contents too.
[A patch](closing-check-promises/old-sectors-at-a-power-loss.patch) makes lost sectors show what they held. It landed only after 0.6, because it changes what every fixed seed does, and the release was an hour away.
The new fault `STALE_SECTORS` has landed. It takes back sectors that one node had synced.

With both, seeds 7100 to 7114 of that fault, `POWER_LOSS_EVERYWHERE`, `TORN_WRITE` and `LOGS_OUT_OF_STEP` made 125 cases, and all passed.
The new fault hit 1,301 order logs, 525 logs of sections, 151 checkpoints and 15 files `committed`.

**On real files,** [a preloaded library](closing-check-promises/unsynced.c) saves what each unsynced write replaces. [The script](closing-check-promises/power.sh) kills all store nodes at once, and puts back from a tenth of those sectors to all of them.
It does not take back a change to a directory.

Three nodes lost their power ten times in 300 s, on 8f60db04. That tore 51 files, and 651 of the lost sectors showed a reused log's old contents. One torn file was an unfinished checkpoint, which was not a reused one.
Every node started again. *Record* held over 75,351 requests, and none of 81,522 acknowledged sets of up to 40 kB was lost. A store of one node was not tried in this way.

## The rehearsals, and what failed in them

These ran between 09:09 and 10:18 on ten cores that others used too, at load averages of 30 to 230. The first seven used 8f60db04, and the rest b7c88cc8.

| Run | Result |
|---|---|
| The store's fault suite, seeds 7100 to 7139 | No verdict: our own time limit ended it. |
| Torn real files, three nodes, seed 7301 | Held. |
| Chaos, five voters, a tenth of the size, with every fault and pile-ups, seed 7311 | Held, over 84,577 recorded requests. *Pages* had not finished loading. |
| Cases, three copies, a tenth of the size, seed 7312 | Held, over 92,150. The script that pauses the cleaner crashed. |
| Cases, FoundationDB, a tenth of the size, seed 7313 | **Failed.** FoundationDB could not carry the bystanders' 4,000 requests a second. *Rack* counted 3,077 wrong answers: late deletions, and 698 live sessions that were expired or given up. *Herd* and *storm* counted 1,301 and 543, of which those shown were sessions given up. A restarted server stopped, since FoundationDB did not serve within 15 s. *Record*, *stock* and *pages* held. |
| The same run's *edge* | 36 false alarms. The script ignored a refused create, and then missed the znodes. None of them had ever existed. |
| Chaos, FoundationDB, a tenth of the size, seed 7314 | *Record* and *fleet* held. *Pages* never ended. Curator threw two `NullPointerException`s, whose stacks we had not kept: see below. |
| Large values over TLS, seed 7320 | No verdict: the script gave its client the wrong certificate. |
| [The same](closing-check-promises/large.sh), seed 7321 | Held: 7,776 gets and 5,370 sets of 3.3 GB in all, in pipelines, through three pauses, two kills and a wipe. |
| Chaos, three copies, TLS between nodes, pile-ups, 70 s, seed 7331 | *Record* and *fleet* held. On disks slowed to 315 ms, Curator got no lock and *pages* finished no listing, so both counted as failed. |
| Cases, five voters, full size, seed 7332 | **Failed.** In *rack*, 423 of the events came after T + 5 s, by 79 ms at most. *Edge* and *herd* held. We stopped it during *storm*, to free the machine. |

The planned loads were not lowered after those failures. Pile-ups were left out of the final runs, since they left time for few other faults.

FoundationDB's overload is not new. At 400 writes a second for 12 s, one `fdbserver` used 11.2 s of CPU under 0.5 and 11.0 s under 8f60db04, and the server 40 s and 36 s. That is one run each, on a crowded machine.

Curator's exceptions came after it had given up its sessions. The servers' slow logs show that the lock's parent did not exist at about that time, so the script cannot have held the lock, and they seem to come from within `acquire`.
Three long pauses of a store did not bring them back. The script now keeps the stack, and counts such an exception as wrong.
