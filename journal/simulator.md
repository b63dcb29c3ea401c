# The simulator, planted defects and fuzzing

Every figure here was measured for this entry, on one busy 32-core machine.

## The problem

Real processes meet a hundred faults in a quarter of an hour, and never the same run twice. The races
that matter here are a few milliseconds wide and need two or three faults at once. Two defects planted
under the chaos run were [missed](checking-the-promises.md) for that reason.

## The design

[What it does](../docs/guarantees.md#the-simulator) is with the guarantees. Why it does it that way:

- **No checker of its own.** It could look inside the store, but a check that sees only what clients see
  survives every change to the layer, and the layer changed every ten minutes while this was built. The
  one exception searches the store for the ids of ended sessions, which needs no knowledge of the keys.
- **Faults fall after a number of steps, not at a time.** A step takes no virtual time, so a fault at a
  random time nearly always finds a process idle. For the same reason loops stall at random: otherwise a
  log's append and its sync happen in one instant, and no power loss can come between them.
- **Each seed uses only some kinds of fault.** With all of them the cluster is mostly down.
- **A third of the seeds use the model store.** It does things that the contract allows and the built-in
  store seldom does, such as committing ten seconds after it said "unknown".
- **Determinism is tested across two JVMs**, with different identity hashes and the seeds in opposite
  orders. Two runs in one JVM would agree even if a `Set.of` decided the order of something.

Seeds 1 to 10,000 passed on commit e041339, in 5 minutes on 16 threads. That was 89 virtual hours, 33
million requests and 239,000 faults, for 0.36 s of a core a seed.
The same seeds passed again on a238f54, the last change to the layer or the store so far.

A seed names a run only together with a commit. `SeedsTest` keeps every seed that ever failed, but it is
the scripted test beside each fix that keeps the bug from coming back.

## Bugs found

The first 2,500 seeds all passed. The first failures came with the shared log, once its limits and the
longest timeout were shrunk. Four of the five bugs lost or delayed a watch event, and none touched the tree.

| seeds | bug | fix and test |
|---|---|---|
| 6, 372, 839 | The shared log was trimmed by age. But a session can live on without catching up: a handshake whose answer is lost is still a heartbeat. It then lost events. | Heartbeats carry how far the client has its events, and trimming waits, for five minutes at most. `theSharedLogWaitsForASessionThatStaysAliveWithoutCatchingUp` |
| 6 | A store node that could speak but not hear went on sending news, so a server sent it every read of its partitions, and each timed out. | The client hangs up on a node that answers nothing. `aClientLeavesANodeThatSpeaksButCannotHear` |
| 72, on a trial branch | A Go client's first piece of a watch list was taken for the whole, if the paths fitted in one. It looked like a fault of our test client, whose pieces are small. But the real one counts four bytes more for each path. | Never take Go's list for complete. `goGetsItsEventBeforeAReadBetweenThePiecesOfItsList` |
| 12652, 13400 | "Heard from a timeout later" was taken as a receipt for events. A partition delivered old pings after the client had hung up, and the log was trimmed. | A silence counts for half a timeout at most. `aPingThatWasHeldUpDoesNotAcknowledgeAnEvent` |
| 29620 | A piece of a Go client's list waited four seconds behind its requests, and its watches were dropped as unused meanwhile. | No upkeep while a list may still be coming. `goKeepsItsWatchesWhileItsListWaitsBehindSlowRequests` |

Seeds 6932 and 8034 were **the checker's** mistake. It took the sending of an unanswered request for the
latest time at which that could have had its effect, and so accused an honest close. Both pass on their
own commits with only the checker corrected, and a twin test shows that the lie is still caught.

The last two showed about once in 7,000 and in 30,000 seeds, so 10,000 clean seeds are evidence, not proof.

## Can it fail?

`bin/plant-defects` applies each patch of `simulator/defects` to a scratch copy, and counts it as caught
only under the name that the patch gives. The seeds are those of commit 3c2eb3e.

| caught as | defect | first seed | whose |
|---|---|---|---|
| durable | forwarded-copy-does-not-conflict | 20 | fdb-zk |
| durable | forwarded-twice-into-one-fold | 9 |  |
| durable | store-forgets-pushed-out-writes | 114 |  |
| durable | store-never-syncs-its-log | 5 |  |
| durable | store-trusts-an-old-disk | 49 | Raft libraries |
| durable | write-retried-without-a-receipt | 1 |  |
| atomic | multi-keeps-its-first-steps | 2 |  |
| atomic | version-of-a-blind-set-uncorrected | 7 |  |
| ordered | later-event-overtakes-reply | 7 |  |
| ordered | reconnect-does-not-fence | 2 |  |
| event-first | crowd-misses-what-it-is-arming | 2 |  |
| event-first | crowd-reply-ignores-the-shared-log | 2 |  |
| event-first | events-overwrite-each-other | 7 | fdb-zk |
| event-first | reply-overtakes-event | 2 | fdb-zk |
| event-first | writer-misses-a-new-watcher | 5 |  |
| resumable | crowd-has-no-history | 7 |  |
| resumable | crowd-trimmed-by-age-alone | 2 | ours |
| resumable | log-cleared-once-sent | 2 | fdb-zk |
| resumable | watch-list-reply-has-a-zxid | 1 | ZooKeeper |
| no-early-expiry | cleaner-deletes-the-next-owners-node | 11 | fdb-zk |
| no-early-expiry | cleaner-trusts-its-scan | 2 | fdb-zk |
| no-early-expiry | expiry-ignores-a-racing-heartbeat | 34 |  |
| prompt-cleanup | ending-leaves-ephemerals | 7 | fdb-zk |
| prompt-cleanup | ending-leaves-watches | 1 | fdb-zk |
| prompt-cleanup | ending-races-a-write | 27 |  |
| prompt-cleanup | slice-of-a-dead-cleaner-stays-claimed | 10 |  |
| final | heartbeat-revives-a-session | 24 | fdb-zk |
| final | reconnect-revives-a-session | 391 | fdb-zk |
| sequential | suffix-counts-living-children | 2 |  |
| sequential | suffix-read-without-a-conflict | 1 |  |
| sequential | suffix-run-ahead-past-a-stranger | 67 |  |
| fresh | read-at-a-recent-version | 4 |  |
| fresh | store-deposed-leader-gives-versions | 66 | Raft libraries |
| lock-exclusion | pings-answered-without-a-lease | 232 |  |
| recovery | forwarded-order-dies-with-its-owner | 25 |  |

All 35 were caught again on cf7c9d8. There `reconnect-revives-a-session` took until seed 1,695.

Six were missed at first, or caught too seldom. Each showed a hole in the simulator:

| missed | why | what was added |
|---|---|---|
| expiry-ignores-a-racing-heartbeat, ending-races-a-write | A transaction's read and commit were a millisecond apart. | Commits held back for up to 4.8 s; clients that wake just as they expire |
| pings-answered-without-a-lease, as *lock-exclusion* | Locks were held for 20 ms, so nobody was ever cut off with one. | A lock that is held for 10 s |
| forwarded-twice-into-one-fold | It takes two broken links in a row. | Orders sent twice |
| store-deposed-leader-gives-versions | A cut-off leader steps down before anyone asks it. Seed 71 had caught it by luck; later, some 2,000 did not. | A slow clock on a node that is cut off with one server |
| crowd-trimmed-by-age-alone | Few clients failed to catch up for long. It took 625 seeds, and now takes 2. | Clients whose every reconnect is cut |

The counters showed one more: folds were decided ahead 1.4 times a seed. With a rush of sequential creates
it is 10.

## Fuzzing

Jazzer's bytes become frames to one port of a fresh simulated cluster, so a finding replays exactly, and
a hang is a count of steps. Placeholders stand for what an attacker could look up but a fuzzer cannot
guess: a session, a version, a server's id. The target is the whole node, not its decoder.

In 35 minutes on each port, 460,000 inputs to the client port, 570,000 to the store's and 1,100,000 to the
peer port **found nothing**. To see that it could, we removed a bounds check behind each port, and each
was found within 40 s. Those inputs and a sample of the corpus are replayed by `BadInputTest`.

Those runs kept to short inputs, since Jazzer overrides `-len_control`: a later one never got past 374
of the 2,048 bytes allowed. Each port now also starts from one input of full length. Five more
minutes on each (23,000, 136,000 and 62,000 inputs) found nothing either.

Its limits: it starts behind the length prefix, which `FrameReaderTest` covers. It does not pose as a
member of the store's cluster, since Raft trusts its members. And at 200 to 600 inputs a second it is
slow: coverage was still creeping up when it stopped.

One surprise: Jazzer read the bystander's "unguessable" path out of a string comparison and put it in its
dictionary. The path now depends on the input.
