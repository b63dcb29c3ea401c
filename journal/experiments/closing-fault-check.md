# Checking the promises on separate machines

2027-01-05 · current

Every figure here was measured. Unless it says otherwise, the machines were virtual ones of 2 to 8 cores, whose speeds differ by up to a factor of two.

## Problem

The [last check](second-fault-check.md) ran on one busy machine. The second store had never lost its power or met a real partition, chaos on FoundationDB
predated many fixes, and nobody had checked greedy clients from outside. It also left open why `fleet` had counted up to 545 expired sessions beside a run that passed.
So somebody who wrote none of the code listed the promises once more, and recorded clients while machines failed.

| What is promised | Where | How it was checked |
|---|---|---|
| The ten promises, lock exclusion, ACLs, and service within 30 s of the last fault | [Guarantees](../../docs/develop/guarantees.md) | By the record of every run below. |
| An acknowledged write is on disk, and the store recovers once all voters have power again | Guarantees, [the store](../../store/builtin/README.md#when-something-fails) | By the schedule *power*. |
| A cut, a slow disk or a slow link costs time but never a right answer | The same | By *network*. |
| A node with an empty disk catches up before it counts, and one with an old disk too | The same | By *members*, and by chaos for old disks. |
| The store grows, shrinks and replaces a node while it serves, and a move outlives a crash | [Deploying](../../docs/operate/resize.md) | By *members*, and by chaos. |
| Any one zone may be lost, and five copies survive two nodes | The same | By all three schedules, and by seed 7232. |
| A backup is a read at one zxid | [Migrating](../../docs/migrate/from-zookeeper.md) | By `chaos --backups`. |
| The same promises hold on FoundationDB | [Its guide](../../docs/operate/foundationdb.md) | By its tests, and by chaos. |
| No client stops a server or expires another's session, and a small request should wait under 3 s | [Greedy clients](../../docs/develop/guarantees.md#greedy-clients) | By `bench greedy`, alone and beside chaos. |

A second reader, who wrote none of the code either, compared that list with the brief and the guides at `5b918c4`, and added these.

| What is promised | Where | How it was checked |
|---|---|---|
| A persistent watch is told of every change, and loses none over a reconnect | [Guarantees](../../docs/develop/guarantees.md#persistent-and-recursive-watches) | By the record of every run. |
| A container or a TTL node goes neither early nor late | [Guarantees](../../docs/develop/guarantees.md#containers-and-ttl-nodes) | The same. |
| The store commits while each sync takes up to 500 ms | [Guarantees](../../docs/develop/guarantees.md#capacity) | In part. `--all-faults` and *network* slow the disks and judge the answers, but only `SlowServiceTest` and `SlowHardwareTest` demand progress meanwhile. |
| A node that is stopped with SIGTERM passes on its work, and a server sheds sessions without harming them | [Deploying](../../docs/operate/restart.md) | In part. Chaos stops both kinds of node and judges the answers. The rest is left to `DrainTest` and `SheddingTest`. |
| Commits resume in under half a second when the leader fails | [The store](../../store/builtin/README.md#when-something-fails) | Not here: the checker sets no such limit. |
| A full store refuses only what would make it grow | [Guarantees](../../docs/develop/guarantees.md#a-full-store) | Not here. `FullStoreTest` checks it. |
| A store grows from one node, and its founder does not serve from an old disk | [Deploying](../../docs/operate/resize.md#growing-from-one-node) | Not here. `GrowingFromOneNodeTest` and `FounderTest` check it. |
| Sessions, locks and watches outlive an upgrade and a rollback | [Upgrading](../../docs/operate/upgrade.md) | Not here. `UpgradeTest` runs the same checker through both. |
| They outlive a cut-over from ZooKeeper, and an unfinished import or restore is never served | [Migrating](../../docs/migrate/from-zookeeper.md) | Not here. `ImportTest`, `FollowingImportTest` and `BackupAndRestoreTest` cover those commands. |

## Options

`signalbox chaos` harms processes on one machine, and a killed process leaves its unsynced writes with the operating system. With `--connect` it only records, and the faults
can be real. Its checker is then not told when they fall, so it allows a cleanup 17 s more, and misses a late event to a session that only pings. So both kinds of run were made.

## Choice

Six machines in three zones held the store nodes, three more held the servers, and one held the clients. Two clusters ran on them at once, and so suffered the same faults.
*Three* had three store nodes, *six* had six, and *five* had six with five copies. Beside the 50 recorded clients of each, `fleet --strict` had 2,000 sessions.

| Schedule | Seed, length, and `fleet`'s writes a second | Faults |
|---|---|---|
| *power* | 9101, 480 s, 4,000 | Power lost on each voter in turn, on all servers, on two zones, and seven times on all store nodes at once. Among those seven, one came during the recovery from another, one during a partition, one on slow disks, and one just after a node's clean stop. |
| *network* | 9102, 500 s, 2,000 | Each voter cut off, both ways and one way. A zone cut off, two zones cut from each other only, and all three apart. Servers cut from the store and from each other. Disks held to 20 or 60 operations a second. Up to 8% of packets lost, or reordered, repeated or delayed by 150 ms. A link of 5 Mbit/s. A zone frozen. |
| *members* | 9103, 530 s, 2,000 | A voter's machine destroyed and replaced. A node joins, and it and a voter crash during the move. A node is removed, and all power fails during that move. A zone's three machines destroyed and replaced, and then power lost in another zone. |

| Commit | Schedule | Requests answered to the recorded clients | Writes acknowledged to `fleet` | Result |
|---|---|---|---|---|
| `cd4f3d4` | *power*, on three and six | 118,427 and 206,322 | 979,001 and 1,343,842 | Every promise held. |
| `5edcc42` | *network*, on three and six | 354,285 and 358,231 | 930,346 and 924,540 | Every promise held. |
| `5edcc42` | *members*, on six and five | 308,847 and 153,471 | 933,388 and 466,053 | Every promise held. |
| `a96308a` | *power*, on three and six | 206,583 and 176,828 | 1,244,669 and 1,121,408 | Every promise held. |
| `a34f80b` | *members*, on six and five | 294,461 and 294,558 | 896,004 and 900,334 | Every promise held. |

The first *members* run was harsher than was meant. By a mistake in its script the new node stayed down from the power loss until near the end, and one machine's two heaps
did not fit in it, so that the kernel killed a node. With the zone gone too, *five* had lost three nodes and then four. It stopped for about four minutes, as it must, and lost nothing.
In the second *power* run a voter's machine was lost unplanned, while another voter was restarting. Both stores waited, as [the guide](../../store/builtin/README.md#when-something-fails) says, until a new machine took its place with an empty disk.
That outage lasted for over two minutes, and three of the seven losses of all power fell in it.

These runs each had one machine to themselves, of 8 cores, except that FoundationDB ran on a busy one of 32.

| Commit | Run | Node faults | Requests answered | Result |
|---|---|---|---|---|
| `cd4f3d4` | [Seed 7181](second-fault-check.md#the-check-at-the-end-of-the-round) | 48 | 519,288 | Every promise held. |
| `cd4f3d4` | Seed 7232 | 31 | 366,835 | **Broke *event-first* once.** A ping was answered while an event waited 5 s behind a create. |
| `5edcc42` | Seed 7232, after [the fix for that](../decisions/watches/pings-and-events.md) | 33 | 420,717 | Every promise held. |
| `c4dc708` with the fix below | Seed 7181 | 51 | 518,038 | Every promise held. |
| `a96308a` | Seed 7232 | 40 | 384,663 | Every promise held. |
| `cd4f3d4` | FoundationDB: the tests | | | Of 165, one was skipped and the rest passed. |
| `cd4f3d4` | FoundationDB: five processes, `--all-faults --backups`, seed 9201, 480 s, with `fleet` | 72 | 228,473 | Every promise held. |
| `c4dc708` with the fix below | The same | 72 | 209,199 | Every promise held. |
| `cd4f3d4` | `bench greedy --seed 9301`, on three store nodes and two servers | | | **It failed:** an honest request waited 5.5 s. |
| `5edcc42` | Greedy clients beside chaos that kills, pauses and cuts store nodes, seed 9401 | 24 | 343,492 | Every promise held, but **an honest request waited 6.8 s**. |
| `5edcc42` with the fix below | `bench greedy` again | | | It passed. The longest wait was 1.9 s. |
| The same | Greedy clients beside chaos again | 25 | 342,356 | Every promise held. No small request waited over 1.5 s. |
| `a96308a` | `bench greedy`, on a new machine | | | It passed. The longest wait was 1.8 s. |
| `a96308a` | Greedy clients beside chaos | 23 | 366,364 | Every promise held. The run ended during the greedy clients' last cleanup, with no wrong answer until then. |

`fleet` found no wrong answer in any of these runs.

### A flood of unfinished frames

`bench greedy` failed in the stage in which 5,200 connections send all but the last byte of a megabyte, and again with all kinds together. There were two causes, and `0894f86` mends both.

- **A turn of a serving loop took up to a second.** Once a turn had read 16 MB it still read each further socket once. With 900 sockets on the loop, that was 40 to 70 MB, into a heap that was growing.
  An honest pipeline needs several turns. Now a socket that is far from the end of its frame waits in line once a turn has read 1 MB, and each turn resumes sixteen.
  In `NettyNetworkTest` one turn used to take in 49 MB, and may now take 8.
- **The server shed its honest clients.** It took the flood's lag for starvation within 3 s, and only a full pool counted as holding greedy clients back. Now 16 MB of unfinished frames on a loop count too, and so does an
  oversized handshake. The first fix left the handshakes out, and five honest requests still lost their connections. Only `bench greedy` tests that part.

### The expired sessions

A copy of `fleet` printed, for each session that it counted as expired, every attempt since it had last heard from a server. Beside seed 7181 it counted 1,558 in one run and 2,016 in another.
**No server had called any of them expired.** Each had gone 24 s without an answer and given up by itself, as the Java client does after 4/3 of its timeout. One of them reads: connection lost at 12.0 s, a handshake
timed out at 18.9 s, another at 25.1 s. They came in two bursts a run. In the run that we followed up, those were the two times that all five store nodes were killed. On 8 cores they took about 20 and 34 s to serve again, and the first time a server had just been paused.
The 8,993 of seed 7232 and the first *members* run were all of that kind too. `fleet` now counts them apart, as `sessions given up`. The run with 545 cannot be traced any more.

### Whether the check can fail

We removed the calls that sync files and directories, and cut the store's power. All three nodes came back with torn logs, a server stopped on the invariant that reads never go back in time, and the run failed, under *recovery*.
So these power losses do lose what is not synced. But they keep whatever was written past the page cache into blocks that a file already had, which is how the store mostly writes. A disk's own cache was therefore not tested.

## After the last fixes

The second reader repeated the check on `5b918c4`, the round's last code, with the same seeds, rates and schedules, except that *members* was not run again.
The half-hour run and the simulator's seeds are new. **Every recorded promise held, but `bench greedy` failed, and that is not mended.**

| Run | Node faults | Requests answered | Writes acknowledged to `fleet` | Result |
|---|---|---|---|---|
| *power*, on three and six | | 235,200 and 245,294 | 1,461,035 and 1,376,928 | Every promise held. |
| *network*, on three and six | | 345,034 and 357,276 | 936,218 and 933,911 | Every promise held. |
| Seed 7181 | 46 | 495,131 | | Every promise held. |
| Seed 7232 | 37 | 385,979 | | Every promise held. |
| Half an hour on 32 cores, with `--all-faults --zones 3 --backups`, seed 9501, and 5,000 writes a second from 3,000 sessions | 177 | 1,670,092 | 8,038,313 | Every promise held, and so did 36 backups. |
| FoundationDB, seed 9201 | 72 | 221,906 | 179,849 | Every promise held, and so did 8 backups. |
| The simulator, on 100,320 seeds between 5,130,000 and 5,721,671 | 2,324,921 | 312,936,271 | | All passed. |
| Greedy clients beside chaos, seed 9401 | 21 | 363,250 | | Every promise held. The run ended during the greedy clients' last cleanup, with no wrong answer until then. |
| `bench greedy --seed 9301` | | | | **It failed:** 398 honest requests waited over 3 s, and one 6.4 s. |

`fleet` found no wrong answer. It counted 784 and 2,363 expired sessions under *power*, 2,032 beside seed 7181, 616 beside seed 7232 and 9 in the half hour.
Each time, exactly as many had [given up by themselves](#the-expired-sessions).

### All greedy clients at once

Only the stage with all kinds together failed. No kind alone made an honest request wait over 0.8 s. No node stopped, and no honest session expired or lost its connection.
The long waits ended 13 to 15 s into the stage, and the attacked server's log shows that its loops were up to 1.6 s late.

To find the cause we ran that stage alone, with another seed. The servers are then less warm, and each run shared 8 cores between five nodes and the clients. These runs do not replace the failed one.

| Code and change | Machines | Longest honest wait in each run, s |
|---|---|---|
| `5b918c4` | Of 8 cores | 3.1 and 6.1 |
| With every heap touched in full beforehand | The same | 3.7, 4.6, and over 4.1 in a run that we cut short |
| Without the kind `heavy-pipelines` | The same | 3.4 and 3.1 |
| Without that kind | 8 cores of a machine of 32, all four runs at once | 2.3 and 2.3 |
| `a96308a`, which passed above and lacks that kind | The same | 2.9 and 2.1 |

We first blamed `heavy-pipelines`, which joined the stage after the last pass. It seems to lengthen the waits, but the stage fails without it too.
We then blamed the server's heap, which grows by 500 MB just then, but touching it beforehand did not help. The older code is no better in two runs, so the earlier passes may have had little to spare.

**The cause was not established.** On the machines of 8 cores the waits always came over 11 s into the stage. The 5,200 connections with unfinished frames hang up after 10 s and come again, and their first sessions expire.
So that second wave is where we would look next.

### The last changes

The same reader checked the tests that had last been changed, and read the last three changes to the servers and the store. That found no defect in behaviour.

| Change | Is it as strict? |
|---|---|
| `RandomPipelineTest` (`9cb9753`) | It is stricter than the version before. Beside the first version, it excuses one more thing, which is a hang-up on a new session's reads within 3 s of an outage. But a handshake may no longer be hung up on at any other time. It passed 200 seeds. |
| `ZoneTest` (`4a0ffde`) | Yes. It only gained a step, and it fails with its planted defect. |
| `ReadRunnerTest` (`534fdf9`) | Yes. The assertion that went was about the feature that went. The other now demands exactly 192 reads, where it took any number over 180. |

It found an unused constant, which has since been removed. `898dbd4`, by which a leader stays when most disks are slow, has no test beside the one whose failure led to it.
And two planted defects are now caught by named tests, because the simulator's usual seeds no longer reach them. We saw both tests fail.

## Wrong guesses

That run also reported late events from seven seconds *before* the power loss, which looked like a real defect. They concerned a multi that set one node twice and was never answered.
The checker learns the zxid of such a multi from its last reads, which never came, and [the guide](../../testing/README.md#on-real-processes) names that limit.

We expected a quiet machine to be kinder to `bench greedy` than the overloaded one on which it had last passed. It was the other way round.

## What was not checked

- **How soon the store is back.** No run judges that, beyond the 30 s after its last fault. After all power was lost, `fleet` went without service for 8 to 15 s in the second *power* run, apart from its long wait.
  In the first, whose servers were overloaded, it was up to 40 s. In the second *members* run *six* was out for **71 s**, which is long enough for Java clients to give their sessions up.
  Its machines of 2 cores, each with two store nodes, had some 200 s of log to replay, and the quicker ones did that at three to five times the pace of its writing. We did not find out why it is no faster.
  A checkpoint falls due by the log's bytes and not by its age, so a light load leaves a long log.
- A disk that loses its own cache, or tears a block. Clocks that jump. A full disk or a full store under faults.
- The target rate: these runs offered at most 4,000 writes a second to each cluster.
- FoundationDB on separate machines, with its links cut or its power lost.
- Upgrades, client TLS, SASL, Kerberos and the audit log, which were left to their own tests.
