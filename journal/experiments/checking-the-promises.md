# Checking the promises from outside

2027-01-04 · current

Every figure here was measured on one busy 32-core machine, unless it says otherwise.

## Problem

The layer's own tests were written with the layer, and share its author's blind spots. We wanted a check that knows only
[the ten promises](../decisions/architecture/goals.md#the-user-and-the-promises) and the protocol, sees only what clients see, and was written by
somebody else. The checker and its clients were finished before their author read the layer. A *chaos run* records those
clients while real processes fail, and then checks the record.

## Options

For recording, calls and callbacks would have been easier than raw frames. But a client hides exactly what we promise
not to do: it drops an event for which it has no watch, and it does not show a reply's zxid.

For checking, every reply names its zxid, so there is no order to search for. The checker sorts by zxid, rebuilds the
tree and compares, and it checks real time apart from that. The whole difficulty is writes that got no answer, which are
*in doubt*, and cleanups, whose zxids nobody is told. We thought through three ways, and built the third.

1. *Search for a linearization.* One killed server leaves hundreds of pipelined writes in doubt on
   three hot nodes. The search is exponential in just the case that matters.
2. *Don't check a node while a write to it is in doubt.* Under steady faults the hot nodes always are.
3. *Take the evidence that there is, and bound the rest.* No two writes carry the same data, so reading
   it gives the write's zxid. Each multi also sets a private node, which settles whether it happened.
   Stats and events name more zxids. Any change that is still unexplained must be matched to a write in
   doubt of the right kind, within the zxids between its sending and its session's next answer, and each
   such write is good for one change. Greedy matching by earliest end decides that.

## Choice

We record raw frames, at the client's end, on one thread and so in one order. The official client has its own sockets,
so it goes through a relay. It may then not have read the last frames of a broken connection, and the checker works that
out from its next handshake and watch list.

So a path is checked exactly, except that it may be ahead by the writes in doubt at that moment. A history
of 521,000 requests, 14,700 of them unanswered writes, is checked in 12 s and 600 MB.

Time limits need care from outside. *No-early-expiry* counts from when an answered request was sent,
which the client knows for sure. *Prompt-cleanup* counts only time in which some write was acknowledged
every half second, and starts after any pause or cut that could have held up a heartbeat. It counts as
tested only if somebody saw the node gone before the deadline.

### Can it fail? Can it pass?

Each unit test tells a story twice, honestly and with one lie, and only the lie may be caught.

We ran it against **ZooKeeper 3.9.6**, with three servers, six kills and 110,000 requests. It had no complaint about the
tree, its Stats or its suffixes, which is our evidence against false alarms. ZooKeeper broke *resumable* 295 times (lost
and mistyped events), *fresh* 129 and *ordered* 59, as we knew it would. We had not expected it to break
*no-early-expiry*: two sessions with 6 s timeouts expired within 0.4 s of sending a request that was answered. We
suppose that a follower answers before the leader hears of it.

We also **planted defects in the layer**, one at a time, each under 30 s of chaos on one store node:

| defect | caught as |
|---|---|
| a reply goes ahead of its events | event-first (519 times) |
| a writer does not conflict with new watchers | event-first (14) |
| the key that wakes a server is not written | event-first (8) |
| a watch list's reply carries a zxid | resumable (6) |
| a read uses the session's last version | fresh (4,443) |
| a sequential create does not conflict on the counter | sequential (14), lock exclusion (2) |
| a failed multi is not taken back | atomic (553) |
| expiry does not look at the heartbeat again | no-early-expiry (7) |
| sessions expire 4 s later | prompt-cleanup (3) |
| a retry does not look for its receipt | missed; durable (5) in 60 s on three store nodes |
| a write does not check its connection's epoch | **missed** |
| a request is answered before a heartbeat covers it | **missed** |

The last two were still missed in a minute of paused and cut servers. For the epoch, which fences a session's old
connection, we added a print, and the faulty path never ran: a woken server nearly always learns that the session has
moved before it gets to the old requests. Real processes seldom hit such narrow windows, so those two rest on the
scripted tests (`ExactlyOnceTest`, `SessionLifeTest`) and the simulator. With one defect a violation often shows under
several names, so read the earliest.

### What it found in Signalbox

The first runs found no wrong answer and no lost write, and one failure to make progress.

That was starvation, under `chaos --seconds 150 --seed 2 --rate 1500 --clients 80`, with every fault but lost disks,
before writes were forwarded. Ten times a connected session went over 5 s without an event that it was owed. Our first
guess was a key watch left on a paused store node. The trace showed a write stuck for 13 s instead, with the events
behind it. A session's whole backlog went into one transaction, which touched twenty contended nodes and lost to every
small one, while the backlog grew. Contended nodes now have owners, [a batch that keeps losing is
halved](../decisions/requests/deep-pipelines.md), and a transaction that keeps losing stops depending on watchers.

| the same command | requests answered | took over 1 s | late events |
|---|---|---|---|
| before | 197,000 | 508 | 10 |
| after | 308,000 | 25 | 0 |

The longest early runs, on three store nodes and three servers with every kind of fault, tested every
promise and broke none:

| commit | minutes | node faults | requests answered | sessions | events carried over a reconnect |
|---|---|---|---|---|---|
| baebbb9 | 13 | 107 | 712,000 | 761 | 16,046 |
| d717eab | 14 | 117 | 1,266,000 | 1,209 | 24,191 |

They are no proof, and both commits had bugs that others found. The simulator, with this same checker, showed logs
trimmed too soon under partitions. A review showed that a session which was the only watcher of a very busy node could
not be expired. This load is light, at some 1,500 requests a second, and its busy nodes all have many watchers. What
takes a narrow window needs the simulator, and what takes speed needs the benchmarks.

### The first independent runs

Somebody who wrote none of the code ran the first two rows, once each, with `--rate 1000`, three store nodes and three
servers. A *lane* is one of the store's Raft logs, and the second commit differs from the first only in when a lane is
taken for new. The third row is the same command as the first, which the author of that change ran after it.

| commit | where | minutes | node faults | requests answered | sessions | result |
|---|---|---|---|---|---|---|
| 0284df3 | one machine, one lane | 30 | 264 | 2,014,000 | 1,773 | every promise held |
| a238f54 | seven machines, three lanes | 15 | 111 | 1,199,000 | 1,076 | every promise held |
| a238f54 | one machine, one lane | 30 | 264 | 2,033,000 | 1,770 | every promise held |

On separate machines (4 cores a node, a sync under 1 ms) the faults came from outside: 13 power losses
(5 of the whole store, 1 of all servers), 18 partitions (7 one way), 40 pauses, 32 kills, 4 empty disks and
4 old ones. None lasted over 9 s, and we gave `--longest-freeze-seconds 15` to allow for TCP's retries.
Faults of servers overlapped those of the store. No node stopped by itself. The store was whole again 2 to
12 s after a restart, the later the longer its logs. Of that run's unanswered writes, the checker found
6,444 committed and 3,701 lost, and left 24,118 in doubt.

Those runs did not check:

- **Cleanup on time, on separate machines.** The allowance for freezes is longer than the 13 s for which clients vanish,
  so there only the last loss of clients could have broken the deadline. Nor was an idle session's wait for its events
  timed while the faults went on.
- **That an outage does not count against a session.** The checker asks only for the session's timeout, T, of real time.
- **Scale.** There were fifty sessions and under 2,000 requests a second, a hundredth of the user's load, on three store
  nodes. Logs grow so slowly that the first checkpoint came after some ten minutes.
- **The store's own promises,** which are commits within a second of a failure, the handling of slow, full, corrupt or
  foreign disks, and `force-rejoin`. Its own tests and benchmark cover those.
- **The edges.** These are the rule that a session outlives any frame sent to it by 2T/3, the shared feed's five
  minutes, a multi of 10 MB, suffixes past 2^31, jumps of a clock, `sync`, ACLs and null data.
- **The real Go client and kazoo.** Ours only behave as those do on the wire.

### Under heavy load

Some hours later the system had persistent watches, containers, ACLs, draining, TLS and backups, and could carry a
hundred times this check's load. Again somebody who had written none of it compared the promises with the check, and
added four options. None is on by default, so the seeded tests are as they were.

- **`--fleet`** runs the main job beside the check. A history holds every byte, so it cannot itself be heavy, and
  `bench fleet --strict` judges its own answers.
- **`--all-faults`** adds SIGTERM to servers and store nodes, and a server that is paused or cut off for 11 to 23 s,
  which is longer than its feeds and set records are kept.
- **`--tls`** puts TLS between nodes.
- **`--backups`** takes backups. One claims to be the tree at one zxid. So it is written into the history as a session
  that read every node at that zxid, and the checker needs to know nothing of backups. We altered files to see it fail.
  One stale node, one missing node and a zxid 256 rounds too low were each caught. The same shift passed in a backup
  taken just after the store had been down, when we suppose that nothing had changed in those rounds.

#### What it found: a dead client's backlog kept its lock

The first run that overloaded the servers (09e552d, below) broke *prompt-cleanup*. Of 530 sessions with a
timeout of 6 s, three were alive 13 to 18 s after their last frame. Each had vanished with 66 to 99 requests
unanswered, while the fleet's sessions crowded onto few servers.

Our first guess was that expiries queue behind clients' writes, but cleanup has a thread of its own. The cause was [the
bound on an event loop's waiting requests](../decisions/capacity/overload.md). Past it a connection is not read, so its pings are not heard,
so the server presumed at every reply that the client was alive. And a frame counted as a heartbeat when it was at last
delivered. In a scripted test a lock with a timeout of 10 s lasted 49.

| option | consequence |
|---|---|
| Presume nothing. | Live clients would expire under overload. |
| Let each connection have a hundred calls waiting. | It gives up the bound on memory. |
| Hang up on whoever has been held back for seconds. | Thousands would reconnect to an overloaded service. |
| **Ask the link when bytes last came.** | A paused link already reads 16 kB ahead, to see a close. |

Only the last was built (fa07a90). The server still presumed if those 16 kB were full, and
[a second fix](../decisions/capacity/a-dead-clients-backlog.md) replaced this one. No light run could have found it: with so few requests
unanswered, it takes 16 MB of calls waiting at one loop.

#### The runs

Each was run once, on one machine that other work kept overloaded. The last of the built-in store's was

    bin/signalbox chaos --seconds 1800 --all-faults --backups --tls --set store.lanes=3 \
      --set server.loops=1 --fleet='--rate 15000 --sessions 6000 --nodes 200000 --threads 3'

with 2 GB for each node. One event loop for each server makes it easier to swamp, and is what the first failure had.
The run on afd689d had two. In the table, "recorded" counts answered requests, the reads that stand for backups included.

| commit | store | minutes | node faults | recorded | `fleet`'s writes a second, acknowledged of offered | backups | result |
|---|---|---|---|---|---|---|---|
| e1d4958 | 3 nodes, 3 lanes, TLS | 8 | 45 | 287,000 | 3,988 of 5,000 | | held |
| e1d4958 | 3 nodes, the usual faults | 2 | 12 | 88,000 | 754 of 1,000 | 2 | held |
| 09e552d | 5 nodes, 1 lane | 8 | 45 | 258,000 | 10,759 of 15,000 | 8 | ***prompt-cleanup* broken**, by 3 sessions |
| 09e552d | FoundationDB | 2.5 | 24 | 21,000 | 280 of 500 | 2 | held |
| afd689d | 3 nodes, 3 lanes, TLS | 30 | 173 | 1,439,000 | 11,966 of 15,000 | 31 | ***prompt-cleanup* broken**, by 10 of 1,816 |
| afd689d | FoundationDB | 5 | 43 | 24,000 | 279 of 500 | 4 | held |
| **fa07a90**, with the fix | 3 nodes, 3 lanes, TLS | 30 | 210 | 1,595,000 | 12,437 of 15,000 | 35 | **held** |
| **fa07a90** | FoundationDB, the usual faults | 5 | 47 | 132,000 | | | **held** |

No other promise was broken, `fleet` had no wrong answer, and no node stopped by itself. The run on afd689d began before
the fix was written. Its ten late sessions had 40 to 77 requests unanswered, like the first three. One looked worse:
client 16 fell silent at 184.5 s, and its nodes were still read at 364 s, after every server had been killed. The
history shows the same bug, and no other. Four creates from its backlog were first seen between 190.8 and 192.7 s, and
each reply counted as a heartbeat, so the session was not due before about 199 s. The client came back at 197.8, was
admitted, and used the session until 359.6. After its next silence it was told "expired". The checker had named the last
sighting of a node, but not that the silence had ended. It now does. In that run 2,037 of the fleet's sessions also
ended. Nearly all went when a stalled server, a killed store and killed servers left their clients without an answer for
4T/3.

The 30 minutes on fa07a90 had, on servers: 17 kills of one and 17 of all, 17 pauses, 18 cuts, 18 drains and
17 long stalls. On the store: 14 kills of one node and 14 of all, 13 pauses, 13 cuts, 13 drains, 13 empty
disks, and 13 old ones, each with a pause to copy it. The fleet had 22 million writes acknowledged. Of the
recorded writes that got no answer, 11,626 were found committed, 6,902 lost, and 65,966 stayed in doubt.

**The simulator** passed seeds 100001 to 110000 on fa07a90. On afd689d it had run them for seven minutes,
starved of processor and with no failure printed, when we stopped it in favour of the fix.

Whoever ran these wrote the fix, so the last runs are independent of everything but that. The layer's
author reviewed it. The checker was not changed.

#### What is promised, and what checks it under faults

"Recorded" means that the checker checked it, in the runs above and in the simulator. Any test that is named instead was
written by the code's authors, and was not repeated for this list.

| promise | the guide that makes it | under faults and load |
|---|---|---|
| The ten promises | guarantees | Recorded. `fleet` checks most of them again, less exactly. |
| An old or empty disk catches up before it answers or votes | guarantees, store | Recorded, by its effects: no lost write, no stale read. |
| One holder of a lock, and rising czxids | guarantees | Recorded, and by `fleet`. |
| Persistent watches miss nothing, and repeat only after a reconnect | guarantees | Recorded. |
| Containers and TTL nodes go neither early nor late | guarantees | Recorded, for a TTL of 1.5 s. |
| A read-only multi shows one zxid | guarantees | Recorded. |
| A server that was away for over 10 s gives no wrong answer | guarantees | Recorded. |
| A request is judged by the ACL at its zxid | security | Recorded, for digests on one node. |
| Every promise holds with TLS between nodes | security | Recorded. |
| Sessions, locks and watches outlive a drain | deploying | Recorded. |
| A backup is the tree at one zxid, and a failed one leaves no file | migrating | Recorded: data, Stats and children. Not its ACLs, times to live or sessions. |
| A restarted store node becomes whole by itself | store | Required within 60 s, before each lost disk. |
| The same promises on FoundationDB | its guide | Recorded, under kills and pauses of its processes, at a low rate. |

These runs did not check the rest:

| promise | the guide that makes it | what there is instead |
|---|---|---|
| 150,000 writes a second, and any latency | performance | The benchmarks. Here `fleet` offered a tenth of that. |
| Synced writes survive a loss of power | guarantees | The simulator, and the first round's run on separate machines. |
| An outage does not count against a session; the 2T/3 rule | guarantees | `SessionLifeTest` |
| A server that is too far behind hangs up, and the session lives on | guarantees | `BacklogTest` |
| Cleanup in time of 100,000 ephemerals, or of thousands of sessions at once | guarantees | `bench rack-loss`, without faults of nodes |
| A jump of a clock harms no promise | guarantees | The simulator. |
| Persistent watches, containers, TTLs, read-only multis and ACLs with the *official* client | guarantees | Here only our own clients use them. `CuratorTest`, `DifferentialTest` |
| The real Go client and kazoo | guarantees | Ours only behave as those do on the wire. |
| Long TTLs, five minutes or a million changes of catching up, a multi of 10 MB, suffixes past 2^31, null data | guarantees | Scripted tests, for some. |
| Commits resume within a second; slow, full, corrupt or foreign disks; `force-rejoin` | store | `NodeFaultsTest`, `DiskFaultsTest`, `OperatorTest`, `bench store` |
| Events withheld by an ACL (recorded since, for a persistent watch); `ip`, `x509` and SASL; TLS for clients; strangers kept out; the limits | security | `AclTest`, `AccessTest`, `TlsTest`, `ClientLimitsTest` |
| A drain exits with 0 within 10 s, and a request that it cuts off had no effect; `/live` and `/ready` | deploying | The checker allows such a request either outcome. `DrainTest`, `RollingRestartTest`, `MonitoringTest` |
| Import and restore, also when killed; sessions carried over; `--above` | migrating | `ImportTest`, `BackupAndRestoreTest`, `LoadTest` |
| FoundationDB cut off or losing disks; its rules for zxids | its guide | Nothing for the first. `FoundationDbTrapsTest` |

### After the first round's last fixes

Two people who wrote none of the code ran these, one for each commit, each run once. All had `--all-faults`.
The `fleet` runs are the command above. Beside the others ran `bench storm` and `bench pipeline`, both
`--strict`, and official clients whose watches fall far behind.

| commit | store and load | minutes | node faults | recorded | backups | result |
|---|---|---|---|---|---|---|
| f300184 | 3 nodes, 3 lanes, TLS, `fleet` | 30 | 192 | 1,438,000 | 35 | held |
| f300184 | 6 nodes, seed 394150 | 10 | 72 | 459,000 | 12 | **a store node halted**; all 13 checks held |
| f300184 | 16 nodes, 16 lanes | 5 | 34 | 200,000 | | held |
| f300184 | 3 nodes, pipelines 300,000 deep | 3 | 23 | 141,000 | | held |
| **ed6f499** | 3 nodes, 3 lanes, TLS, `fleet` | 18 | 109 | 753,000 | 20 | held |
| **ed6f499** | 6 nodes, seed 394150 | 10 | 70 | 475,000 | 12 | held |

The simulator passed seeds 200001 to 210000 on f300184, and 210001 to 220000 on ed6f499. No load had a wrong
answer. On six nodes the storm and the pipelines had 26 and 10.7 million writes acknowledged, and after the fix
23 and 9.2 million. `fleet` had about 11,000 a second of the 15,000 offered, both times.

**The halt.** A node that gave up the copy of a checkpoint closed its finished files a second time, which the simulated
disk allowed and the real one did not. The repeated run does not show the fix, because a seed does not fix the timing,
and of the six copies that we saw it make, none was given up. So we forced one. We emptied one node of six, and paused
the others for 7 s once its first file had arrived. On f300184 it halted with the same error. On ed6f499 it dropped its
unfinished files, copied again and served.

**Sessions that ended.** In the 30 minutes on f300184, all 6,000 of the fleet's sessions ended once, when the whole
store and then all servers were killed. On 16 nodes one pipeline's session ended, 53 s after its server was killed, amid
further faults. Both fit the clients' own rule of giving up after 4T/3, but those clients' frames are not recorded. On
ed6f499 none of the loads' sessions ended.

These last runs had four gaps:

- The last commit had 18 minutes under `fleet`, not 30, for lack of time. It was not run on 16 lanes.
- The simulator draws at most 3 lanes, and formed no backlog in 200 seeds that were sampled.
- The deep pipelines were meant to make a server hang up on a backlog. Line coverage shows that none did.
- All ran on one machine and the built-in store: no power loss, and no FoundationDB.

## Wrong guesses

- The first checker scanned all of a path's writes in doubt for every answer, which is quadratic in a long run.
- It took an unanswered request's sending for the latest time of its effect, and so accused an honest expiry in two
  simulated runs of thousands.
- It counted a cleanup as a test of *prompt-cleanup* even if nobody had looked until long after.
- Our clients sometimes cut a watch list at 100 characters, to reach that code more often. No stock client does, and the
  layer relied on that: in the simulator a Go client's read overtook the events of its second piece. The layer was
  changed, and not the clients.
- Passing all this did not mean that the promises held. After the round, an independent check [broke
  several](../decisions/architecture/goals.md#the-second-round-from-2027-01-05) with faults and clients that these runs did not have.
