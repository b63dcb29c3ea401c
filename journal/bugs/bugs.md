# The bugs, and what found each

2027-01-04 · current, and added to as bugs are found

This page is a list and not a decision. It has every bug that could lose data, give a wrong answer, break a promise or stop
progress; slowness is in the entries on speed. An empty first cell means "the same as above". [The words](../words.md) are
explained on their own page, and [the bugs of 0.4](the-bugs-of-0.4.md) have one too.

## Fixed

| found by | bug | more |
|---|---|---|
| the simulator | The shared feed was trimmed under a session that lived without catching up. | [simulator](../decisions/testing/simulator.md#bugs-found) |
| | A client kept sending reads to a store node that could speak but not hear. | |
| | The first piece of a Go client's watch list was taken for the whole. | |
| | Pings that a partition had held up counted as acknowledgements of events. | |
| | A Go client's watches were dropped while a piece of its list waited. | |
| | A watch list was taken to have ended while its next piece waited for a heartbeat to commit, so events came out of order. | |
| | On a slow network, the same befell a client that cuts its list smaller than any stock one. | |
| the chaos run | A session's backlog starved in one big transaction, with its events behind it. | [promises](../experiments/checking-the-promises.md#what-it-found-in-signalbox) |
| the store's simulated faults | A follower that was copying from a dead leader withheld its vote. | [store](../decisions/testing/checking-the-store.md#what-they-found) |
| | Commits waited for a node that waited for a dead peer's checkpoint. | |
| | A flipped bit at the end of the term's file was never noticed. | |
| | A leader kept its lane while the thread that answers commits hung. | |
| | Two candidates split the vote seven times running. | 841ad0a |
| | After a stall a node kept asking a distant replica for batches, even a dead one. | 466d38f |
| tests with stock clients and bad input | Curator's close was lost; a long multi took a round trip a step; a null path and bad ACLs were accepted. | [comparison](../decisions/testing/comparing-with-zookeeper.md#what-it-found) |
| the `fleet` benchmark | After an overload the rate stayed collapsed. | [hot keys](../decisions/requests/hot-keys.md#two-collapses-that-this-uncovered) |
| `fleet`, and a review | A session that watched a busy node could not write or **be expired**. | 06470aa |
| reading the layer | Under load the shared feed was never trimmed. | 06470aa, d2fe7fa |
| | A stream of big sets, or of `setACL`, kept a dead session's nodes alive. | d2fe7fa, e964900 |
| | Heartbeats could seem up to 400 ms too old. | 2750230 |
| | A client that pinged but never read grew its log without end. | 559e7b0 |
| | A busy session's unused subscriptions were never all dropped. | d660bfb |
| | A multi of 16,000 paths with one hash held a loop for 10 s. | 60f0454 |
| | A late watch list could bring back a watch that had been removed. | [persistent watches](../decisions/watches/standing-watches.md#after-a-reconnect) |
| reading the store | A late close could **cut synced entries** off a log that was being repaired. | 6e4556f |
| | Trimmed segments were deleted late. If a follower started again from the start of its leader's log meanwhile, a restart took them for a gap and **dropped entries that it had acknowledged**, as if its disk had failed. A late deletion could also hit a repaired log's new file. | `LaneLogTest` |
| | A node that came back unwiped after a lossy `force-rejoin` **served diverged reads**. | 68c33f6 |
| | A lane whose three disks were wiped passed for new, and was **served without its writes**. | a238f54 |
| ZooKeeper's own tests | A `check` outside a multi was served. ZooKeeper refuses it. | [their tests](../decisions/testing/other-peoples-tests.md) |
| following the guide to deploying | A dead client could hold a drain to its limit. A port where nothing listened was blamed on certificates. | [stopping](../decisions/operations/stopping-a-node.md) |
| work on ACLs | A stream of `setACL` starved the writes that it guards, and **kept a dead session's lock alive**. | [access control](../decisions/security/access-control.md#a-stream-of-setacl-starved-others) |
| | With a long ACL, one multi could hold a loop for minutes and fill its heap. | [access control](../decisions/security/access-control.md#events) |
| | After a wrong SASL password the Java client reconnected for ever. | [access control](../decisions/security/access-control.md#compared-with-zookeeper) |
| the fuzzer's examples, a byte changed | A forwarded write with an impossible version starved all writes of its loop. | [persistent watches](../decisions/watches/standing-watches.md#evidence) |
| a backup of FoundationDB under `fleet` | Its reads crowded the clients' out. | [backup](../decisions/recovery/backup.md) |
| `fleet` on separate machines | Under overload the rate fell by 30%. | [overload](../decisions/capacity/overload.md) |
| faults at 150,000 writes a second | A store node that had been away for seconds never caught up under load. | [lanes](../decisions/store/pipelined-lanes.md#catching-up-under-load) |
| messages between store nodes led astray | Each lost batch cost a node 250 ms, so steady loss stopped all commits. It now asks again at the next tick. | `FaultsTest` |
| a second reading of the layer | Watches on paths with the root's hash code aborted every write, and **kept a dead session's lock alive**. | [persistent watches](../decisions/watches/standing-watches.md) |
| | A loop that had missed more of the shared feed than it could read in a version's 5 s never served again. | `FeedBacklogTest` |
| | After a stall, an event held up a connection with a full queue of requests until its client gave up. | `SessionLifeTest` |
| | A store could find a request with thousands of short watches too large, and it was tried for ever. | `TooLargeTest` |
| | A session whose catch-up, or list of subscriptions, could not be read in 5 s was never served. | [catching up](../decisions/watches/catching-up.md) |
| chaos with `fleet` beside it | At an overloaded server, a dead client's unanswered requests **kept its lock alive**. The first fix covered only 16 kB of them. | [checking](../experiments/checking-the-promises.md#what-it-found-a-dead-clients-backlog-kept-its-lock) |
| testing that limit | Past it no overload was needed: one deep pipeline **kept a dead client's lock alive**. | [backlog](../decisions/capacity/a-dead-clients-backlog.md) |
| reading the event loop | A timer that an eager task had cancelled could still fire. | `NettyLoopTest` |
| reading the paged catch-up | If silence ended a watch list in the instant in which a login was answered, the next **reply overtook the missed events** after their first page. | `CatchUpTest` |
| a last reading of the layer | Behind a read that was refused as too large, **one write was acknowledged but not made, and the next made twice**. | [the review](../experiments/closing-review-of-the-layer.md#what-was-found) |
| | While all servers drained, **a dead client's lock stayed**. | |
| | In five ways a client could make a server use more heap than its budgets allow. | |
| the comparison with ZooKeeper, on FoundationDB | A server that had drained could crash in FoundationDB's client library as it exited. | [FoundationDB](../decisions/store/foundationdb.md#a-crash-at-the-exit) |
| chaos on six store nodes | A node that gave up a checkpoint's copy closed a file twice, and **halted**. The simulated disk had always allowed it. | `FileDiskTest`, ed6f499 |
| NullAway | A null in a peer's answer, a backup or a file error was not expected. None could reach a client. | [nulls](../decisions/architecture/nulls.md) |
| the fuzzer | Nothing. | [simulator](../decisions/testing/simulator.md#fuzzing) |

Three of those found by reading the store had survived 10,000 seeds. The late close needs real files, and the
simulator never forces a rejoin or loses more than one disk at a time.

**One wrong answer was very likely the benchmark's.** An overloaded `fleet` run on cd277fa exited 1,
and its text was lost. `fleet` had a bug that accuses an honest service when 90% of a rate is
acknowledged, and that run had 36.0 of 40 thousand. It is reproduced and fixed, and no fault of the
system was found. [What is proved and what is not](testing/a-false-wrong-answer.md).

## Known, and not fixed

The second round's bugs are told in its own entries, under their wrong guesses. These are open at its end:

- [Live sessions expire when a zone is lost](../measurements/main-job-second-round.md#what-was-measured), up to 0.8% of that zone's. Near saturation a backlog lasts for minutes, and a quick rolling restart makes one.
- At 150,000 writes a second on crowded hosts, a cluster that had a backlog and then lost a store node [did not recover](../measurements/results-of-version-0.2.md#a-store-node-and-a-server-lost-at-the-peak). A server expired one session in it, which we did not trace.
- A founder whose disk and `store.nodes` [both go back to when it was alone](../experiments/closing-review-of-the-store.md#the-founder) serves from that disk, for as long as no other member can reach it.
- A zone that is lost in the second or two when [it has two of four voters](../experiments/closing-review-of-the-store.md#what-is-left) stops the store until one of those is back.
- After all power is lost the store can be [slow to come back](../experiments/closing-fault-check.md#what-was-not-checked): 71 s once, on small machines, for replaying about 200 s of a light load. Java clients give their sessions up meanwhile.
- **`bench greedy` fails** on a machine of 8 cores, in its stage with [all kinds at once](../experiments/closing-fault-check.md#all-greedy-clients-at-once). Honest requests waited up to 6.4 s, where the aim is 3 s, though no session was lost. It has since been [traced](capacity/bug-greedy-clients-together-filled-the-heap.md).
- On FoundationDB, a light `fleet` costs the servers [5% more CPU than in 0.1, and its events' p99 is a few milliseconds higher](../decisions/store/foundationdb.md#is-the-second-design-slower-here).
- Pipelined deletes, checks and small sets of nodes that hold 8 to 16 kB take [up to four times as long](../decisions/capacity/byte-limits.md#a-loan-for-heavy-pipelines) in virtual time as before their reads were bounded in bytes. With ACLs of tens of kB they are still served a few at a time.
- On one machine, `fleet` takes [more CPU than in 0.1, and at half load its writes took 2 ms longer](../measurements/cpu-of-a-write.md#the-last-run), of which [0.4 have been won back](../measurements/cpu-of-a-write.md#pushing-before-applying). A lost rack's last node goes later too.

And these were open at the end of the first:

- Soon after a frozen store node woke, commits once [stopped again for 1,020 ms](../measurements/scaling-the-store.md). In the simulator a
  leader that can speak but for 700 ms cannot hear gives 740 to 930 ms, so the machine's network may have been the trigger.
- A client that cuts its watch list smaller than any stock client, and stalls between two pieces, can get events out of order.
- On a machine with a load of 45 to 50, two of four runs of `ClusterOnSocketsTest` had a commit end as unknown in a cluster's
  first half second. The logs show lanes changing leader then; why was not established. The contract allows that outcome, so
  the test now lets a new cluster settle, and allows it two such outcomes meanwhile. A restarted cluster gets no such grace.
