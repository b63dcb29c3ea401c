# The simulator, planted defects and fuzzing

2027-01-04 · current

Every figure here was measured on one busy 32-core machine. The names of planted defects use the first round's private
words, which [a table](../../words.md) translates.

## Problem

Real processes meet a hundred faults in a quarter of an hour, and never the same run twice. The races that matter here
are a few milliseconds wide, and need two or three faults at once. Two defects that we planted under real processes were
[missed](../../experiments/checking-the-promises.md#can-it-fail-can-it-pass) for that reason.

## Options

| chosen | instead of | why |
|---|---|---|
| It uses [the same checker](../../experiments/checking-the-promises.md) as real processes do. | A checker that looks inside the store. | A check that sees only what clients see survives every change to the layer, and the layer changed every ten minutes while this was built. The one exception searches the store for the ids of ended sessions, which needs no knowledge of the keys. |
| Faults fall after a number of steps. | Faults at a random time. | A step takes no virtual time, so a fault at a random time nearly always finds a process idle. For the same reason threads stall at random. Otherwise a log's append and its sync happen in one instant, and no loss of power can come between them. |
| Each seed uses only some kinds of fault. | All kinds at once. | With all of them the cluster is mostly down. |
| A third of the seeds use a model of the store. | Only the built-in store. | The model does things that the contract allows and the built-in store seldom does, such as committing ten seconds after it said "unknown". |
| Determinism is tested across two JVMs, with different identity hashes and the seeds in opposite orders. | Two runs in one JVM. | Those would agree even if a `Set.of` decided the order of something. |

## Choice

The production classes of the layer and the store run in one thread, over a simulated network, disk and clock, and one
seed decides everything. [The guarantees](../../../testing/README.md#the-simulator) describe what it does.

Seeds 1 to 10,000 passed on commit e041339, in 5 minutes on 16 threads. That was 89 virtual hours, 33
million requests and 239,000 faults, for 0.36 s of a core a seed.
The same seeds passed again on a238f54.

A seed names a run only together with a commit. `SeedsTest` keeps every seed that ever failed, but it is
the scripted test beside each fix that keeps the bug from coming back.

### Bugs found

The first 2,500 seeds all passed. The first failures came with [the shared feed](../watches/herd.md), once its limits and the
longest timeout were shrunk. Four of the first five bugs lost or delayed a watch event, and none touched the tree. A
*watch list* is what a client sends after a reconnect, [in pieces](../watches/watches.md#reconnecting), and a *lease* is the
committed heartbeat without which a server may not answer.

| seeds | bug | fix and test |
|---|---|---|
| 6, 372, 839 | The shared feed was trimmed by age. But a session can live on without catching up: a handshake whose answer is lost is still a heartbeat. It then lost events. | Heartbeats carry how far the client has its events, and trimming waits, for five minutes at most. `theSharedFeedWaitsForASessionThatStaysAliveWithoutCatchingUp` |
| 6 | A store node that could speak but not hear went on sending news, so a server sent it every read of its partitions, and each timed out. | The client hangs up on a node that answers nothing. `aClientLeavesANodeThatSpeaksButCannotHear` |
| 72, on a trial branch | A Go client's first piece of a watch list was taken for the whole, if the paths fitted in one. It looked like a fault of our test client, whose pieces are small. But the real one counts four bytes more for each path. | Never take Go's list for complete. `goGetsItsEventBeforeAReadBetweenThePiecesOfItsList` |
| 12652, 13400 | "Heard from a timeout later" was taken as a receipt for events. A partition delivered old pings after the client had hung up, and the log was trimmed. | A silence counts for half a timeout at most. `aPingThatWasHeldUpDoesNotAcknowledgeAnEvent` |
| 29620 | A piece of a Go client's list waited four seconds behind its requests, and its watches were dropped as unused meanwhile. | No watch is dropped while a list may still be coming. `goKeepsItsWatchesWhileItsListWaitsBehindSlowRequests` |
| 385, much later | A watch list ends after 250 ms of silence. But the silence could be the server's: the next piece sat in its queue of requests while the first one's reply waited for the lease. Events then came out of order. It showed soon after reads were first held back. | No end while a call is waiting. `aPieceThatWaitsForTheLeaseIsNotTakenForSilence` |
| 61, later still | Or the silence could be the network's: the next piece came 311 ms after the first. No stock client has a next piece then, but ours cut their lists small. | The wait grows by three times the round trip that the first piece took. A stall that begins between two such pieces still gets past it. `aClientWhoseFirstPieceWasSlowIsGivenLongerForItsNext` |

Seeds 6932 and 8034 were **the checker's** mistake. It took the sending of an unanswered request for the
latest time at which that could have had its effect, and so accused an honest close. Both pass on their
own commits with only the checker corrected, and a twin test shows that the lie is still caught.

The bugs of seeds 12652 and 29620 showed about once in 7,000 and in 30,000 seeds, so 10,000 clean seeds
are evidence, not proof.

### Can it fail?

`bin/plant-defects` applies each patch of `testing/simulator/defects` to a scratch copy, and counts it as caught only if it
breaks the promise that the patch names. The last column names the system in which the defect was once real. The seeds
are those of commit f300184. Without a defect, seeds 1 to 640 pass there.

| caught as | defect | first seed | once real in |
|---|---|---|---|
| durable | forwarded-copy-does-not-conflict | 35 | fdb-zk |
| durable | forwarded-twice-into-one-fold | 3 |  |
| durable | reaper-ignores-a-set | 1 |  |
| durable | reaper-misses-a-new-child | 11 |  |
| durable | second-attempt-has-a-brief-receipt | 36 |  |
| durable | store-forgets-pushed-out-writes | 213 |  |
| durable | store-never-syncs-its-log | 4 |  |
| durable | store-trusts-an-old-disk | 131 | Raft libraries |
| durable | vouch-withdrawn-leaves-no-doubt | 58 |  |
| durable | write-retried-without-a-receipt | 1 |  |
| atomic | multi-keeps-its-first-steps | 1 |  |
| atomic | version-of-a-blind-set-uncorrected | 2 |  |
| ordered | catch-up-holds-nothing-back | 1 |  |
| ordered | job-vouched-for-past-the-tail | 39 |  |
| ordered | later-event-overtakes-reply | 1 |  |
| ordered | reconnect-does-not-fence | 5 |  |
| ordered | reconnect-leaves-no-fence | 32 |  |
| ordered | persistent-watch-hears-twice | 1 |  |
| ordered | vouch-ignores-doubts | 78 |  |
| event-first | high-fan-out-misses-what-it-is-arming | 1 |  |
| event-first | high-fan-out-reply-ignores-the-shared-log | 2 |  |
| event-first | events-overwrite-each-other | 1 | fdb-zk |
| event-first | reconnect-keeps-the-old-feed | 1 |  |
| event-first | reply-overtakes-event | 1 | fdb-zk |
| event-first | trimmed-feed-goes-unnoticed | 126 |  |
| event-first | writer-misses-a-new-persistent-watch | 3 |  |
| event-first | writer-misses-a-new-watcher | 5 |  |
| event-first | writer-misses-a-watch-on-an-ancestor | 1 |  |
| event-first | writer-uses-old-registrations | 1 |  |
| resumable | catch-up-stops-after-a-page | 1 |  |
| resumable | high-fan-out-has-no-history | 1 |  |
| resumable | high-fan-out-trimmed-by-age-alone | 2 | ours |
| resumable | log-cleared-once-sent | 5 | fdb-zk |
| resumable | persistent-watch-catches-up-once | 5 |  |
| resumable | watch-list-reply-has-a-zxid | 5 | ZooKeeper |
| no-early-expiry | expirer-deletes-the-next-owners-node | 6 | fdb-zk |
| no-early-expiry | expirer-trusts-its-scan | 1 | fdb-zk |
| no-early-expiry | expiry-ignores-a-racing-heartbeat | 56 |  |
| prompt-cleanup | emptied-container-has-no-candidate | 2 |  |
| prompt-cleanup | termination-leaves-ephemerals | 1 | fdb-zk |
| prompt-cleanup | termination-leaves-watches | 1 | fdb-zk |
| prompt-cleanup | slice-of-a-dead-expirer-stays-claimed | 5 |  |
| prompt-cleanup | ephemeral-deleter-stops-early | 12 |  |
| final | termination-leaves-no-fence | 14 |  |
| final | heartbeat-counts-without-the-feed | 105 |  |
| final | heartbeat-revives-a-session | 9 | fdb-zk |
| final | reconnect-revives-a-session | 148 | fdb-zk |
| sequential | suffix-counts-living-children | 1 |  |
| sequential | suffix-read-without-a-conflict | 6 |  |
| sequential | suffix-run-ahead-past-a-stranger | 407 |  |
| fresh | read-at-a-recent-version | 2 |  |
| fresh | store-deposed-leader-gives-versions | 5 | Raft libraries |
| fresh | store-version-from-the-leader-alone | 640 |  |
| lock-exclusion | pings-answered-without-a-lease | 270 |  |
| recovery | forwarded-order-dies-with-its-owner | 13 |  |
| access | create-misses-a-new-acl | 85 |  |
| access | event-ignores-the-acl | 1 |  |
| access | forwarded-order-loses-its-ids | 2 |  |
| access | read-ignores-the-acl | 1 |  |
| access | write-misses-a-new-acl | 6 |  |
| a test | backlog-keeps-a-dead-client-alive |  | ours |
| a test | backlog-stays-in-the-socket |  |  |
| a test | termination-races-a-write |  |  |
| a test | list-ends-while-a-piece-waits |  | ours |
| a test | namesakes-trusts-a-cut-list |  |  |
| a test | vacancy-ignores-a-follower |  |  |
| a test | vacancy-ignores-a-taken-name |  |  |

All 67 were caught, 60 of them by seeds. Seven patches name a scripted test instead. Seeds reach
`termination-races-a-write` and `list-ends-while-a-piece-waits` too seldom: each was caught by a seed once, on an
earlier commit, and the first then escaped a search of ten minutes. The other five were not tried against
seeds: they need a backlog of megabytes, or a client that names a numbered node outright.

A first seed is partly luck. A few commits earlier, on 83b79c2, `heartbeat-counts-without-the-feed` took 1,625,
`store-trusts-an-old-disk` 1,098 and `job-vouched-for-past-the-tail` 306.

### Fuzzing

The fuzzer, Jazzer, turns its bytes into frames to one port of a fresh simulated cluster. So a finding replays exactly,
and a hang is a count of steps. Placeholders stand for what an attacker could look up but a fuzzer cannot guess: a
session, a version, a server's id. The target is the whole node, and not its decoder.

In 35 minutes on each port, 460,000 inputs to the client port, 570,000 to the store's and 1,100,000 to the
peer port **found nothing**. To see that it could, we removed a bounds check behind each port, and each
was found within 40 s. Those inputs and a sample of the corpus are replayed by `BadInputTest`.

Those runs kept to short inputs, since Jazzer overrides `-len_control`: a later one never got past 374
of the 2,048 bytes allowed. Each port now also starts from one input of full length. Five more
minutes on each (23,000, 136,000 and 62,000 inputs) found nothing either.

When the frames had changed, the examples got the new requests and the store's two new messages, and the corpora for the
store's port and the peer port were made anew. That took 90 s on each port of a very busy machine (1,800, 13,800 and
2,400 inputs) and found nothing, which at that size says little. The peer port's input for the removed bounds check went
with its old corpus. The store's corpus was made anew once more for the second store, in 150 s (5,600 inputs), which also found nothing. Its
first examples went to a follower, which refused every bundle unread, so the fuzzer now looks for the leader.

It has three limits. It starts behind the length prefix, which `FrameReaderTest` covers. It does not pose as a member of
the store's cluster, since Raft trusts its members. And at 200 to 600 inputs a second it is slow: coverage was still
creeping up when it stopped.

We had one surprise. Jazzer read another client's "unguessable" path out of a string comparison, and put it in its
dictionary. The path now depends on the input.

## Wrong guesses

Each time that we planted defects, some got past, and showed a hole in the simulator. At first six were missed, or
caught too seldom:

| missed | why | what was added |
|---|---|---|
| expiry-ignores-a-racing-heartbeat, termination-races-a-write | A transaction's read and commit were a millisecond apart. | Commits held back for up to 4.8 s; clients that wake just as they expire |
| pings-answered-without-a-lease, as *lock-exclusion* | Locks were held for 20 ms, so nobody was ever cut off with one. | A lock that is held for 10 s |
| forwarded-twice-into-one-fold | It takes two broken links in a row. | Forwarded writes that are sent twice |
| store-deposed-leader-gives-versions | A cut-off leader steps down before anyone asks it. Seed 71 had caught it by luck; later, some 2,000 did not. | A slow clock on a node that is cut off with one server |
| high-fan-out-trimmed-by-age-alone | Few clients failed to catch up for long. It took 625 seeds, and now takes 2. | Clients whose every reconnect is cut |

The counters showed one more hole. An owner [decided its next transaction ahead](../requests/sequential-storm.md) only 1.4 times a
seed. With a rush of sequential creates it is 10.

### After the layer and the store were reshaped

Half of the 43 patches had gone stale. All were rewritten and none was dropped, and 14 were added, for the new
mechanisms of [feeds](../watches/feeds.md), receipts, cleanup, fresh versions and ACLs. Again those that were missed showed holes:

| missed | why | what was added |
|---|---|---|
| heartbeat-counts-without-the-feed | A loop's feed never fell behind its commits. | Reads held back for up to 4.8 s |
| trimmed-feed-goes-unnoticed | Feeds were kept for 10 s, and no session here lasts that long unanswered. No test reached that code either. | A seed shrinks the 10 s |
| job-vouched-for-past-the-tail | A client that moved on always closed its old connection, so the server dropped its last write for that reason. Missed in some 600 seeds, it now takes 2. | A quarter of all closes are lost; a dozing client may wake with a write |
| store-version-from-the-leader-alone | The short way to a fresh version needs a Raft follower in reach, and a leader that was cut off together with its server had none. | A leader cut off from its peers, with each server cut off from one of them |

We meant the held reads, and then the waking write, to catch `job-vouched-for-past-the-tail`, and they did not. Writing
its scripted test showed why.

ACLs came into the simulator then. Clients log in as one of two users, for one connection only, and keep giving one node
to either or to all. The checker knows the ACL between two acknowledged `setACL`s whose versions are consecutive, and
wants a refusal exactly when that ACL says so, which is some 50 refusals a seed. It found nothing in Signalbox. Later
the node got persistent watches. A stranger must not hear of a request's change, and a client whose login is known to
have counted must, which is some 35 such events a seed. That found nothing either in 300 seeds. Sending all events, or
none of the guarded ones, each failed 12 seeds of 14. One-shot watches are left to `AclTest`.

With all this, seeds 1 to 700 passed just before commit 3e300a5 and 701 to 3,000 on it, at about a second
of a core each.

### After the storm, the backlog and the paged catch-up

Ten of 58 patches no longer applied. All were rewritten and none was dropped, and nine were added, for [the storm's
shortcuts](../requests/sequential-storm.md), [a lock's create](../requests/reading-ahead.md), [backlogs](../capacity/a-dead-clients-backlog.md) and
[pages](../watches/catching-up.md). Two were missed at first:

| missed | why | what changed |
|---|---|---|
| list-ends-while-a-piece-waits | The fix for seed 61 gave its test's client over 6 s of patience, and the test held a piece for 1 s. It still passed, but could not fail. | It holds the piece for 7 s. |
| backlog-stays-in-the-socket | A wrong guess at its harm. We named the test of a dead client's lock, but a link that is left unread cuts off a *live* client. | It names the live client's test. `backlog-keeps-a-dead-client-alive` is the other harm. |

Somebody who had written none of them also read every change to a fault test since f54c07c. Two more had slackened:

- `everyWriteIsJudgedByTheAclThatItsZxidFollows` asked for over 20 flips of an ACL in 3 s of faults, which a quarter of
  all seeds miss. It was changed to 150 in 30 s, a lower rate. That hid no slowdown: 24 seeds made 219 to 320 flips on
  f54c07c, and 193 to 317 on fb8c3bd. It now asks for the old rate, 200 in 30 s, which one of those 48 runs missed.
- The store's `STORM` now ends by restarting the node whose disk it harmed. That is right: without it, one seed in 251
  left a flipped bit unread until another replica's disk was emptied, and the store waited for its operator, as it
  should. But the restart came before any commit was demanded, and could have cured a stuck node. Commits are now
  demanded before it as well. Seeds 0 to 99 of `STORM` and `STORM_WITH_MESSAGES_ASTRAY` pass on f300184.

Seeds read a catch-up eight rows at a time, always. The real size of a page is left to `CatchUpTest` and the chaos run.
