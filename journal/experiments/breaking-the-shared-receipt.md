# Trying to break the shared receipt, and what came with it

2027-01-08 · current

**The problem.** After [the last check](breaking-the-new-servers.md) the servers got [one receipt for a transaction](../decisions/requests/one-receipt-for-a-transaction.md), [one read for a turn](../decisions/requests/one-read-for-a-turn.md), [overlapping groups of creates](../decisions/requests/keeping-an-owner-busy.md), [a later answer to a resumption](../decisions/sessions/settled-by-the-reconnect.md), limits, evictions and [new flow control](../measurements/failures-at-the-peak.md).
A model that wrote none of it read those changes and recorded clients under faults. It found no wrong answer and no lost write, two causes of slowness, and a late lock that is still open. The machine had two to eight times more work than cores.

## What was checked

The promises, recorder, arenas and stock clients (kazoo, Curator and Go) are those of the last check. These were added, also outside the repository.

| Promise | What the record must show |
|---|---|
| *durable*, in shared transactions | 400 sessions write at the same instants, each to nodes of its own, and keep closing. Every version, refusal and final Stat is that of one execution. |
| *durable*, settled by the reconnect | Once a session is back, another finds a prefix of its lost writes. Nothing is added to that later. |
| *sequential*, in overlapping groups | 880 sessions create under one parent at once, some without a suffix. Each suffix is its rank by zxid, and no create happens twice. |
| An eviction takes no lock early | Its session is served no more, and its ephemerals stay until T after its last answered request. |
| A limit only delays | All other checks hold while limits on their subtrees come and go. |

Not checked: bans, limits on sessions, a standby, TLS, FoundationDB, a mix of versions, power loss and separate machines. Only the old reproductions and the simulator judged T + 5 s. The passing over of Go's old lists was only read. No run aimed at the release of a lock from behind delayed calls, which came last.

## The runs

Each had three store nodes and three servers on six cores. In *doubt* runs the faults aim at commits in flight: the leader is killed, also while its followers' disks are slow, all store nodes are killed or paused, and a server is paused or hears nothing.
Replies are those that our checkers judged. *Recovered* is the servers' count of replies that were worked out from a receipt, and *given up* that of executions which were ended to be tried again.

| Commit | Run | Faults | Replies | Recovered, given up | Result |
|---|---|---|---|---|---|
| ba278285 | The old faults, beside `fleet` with a backlog | 15 | 93,000 | | Held |
| ba278285 | Doubt | 14 | 524,000 | 31, 44 | Held |
| c42ec96e | Doubt, limits and evictions, beside `storm` | 9 | 297,000 | 0, 1,998 | **Five complaints** of an early "expired". All else held. |
| c09b8cd6, before its rebase | Doubt, limits and evictions | 5 | 349,000 | 91, 4,437 | **One complaint** of a reply with `CONNECTIONLOSS`. All else held. |
| 74904bcb | Doubt, limits and evictions, beside `fleet` | 3 | 161,000 | 1,114, 519 | Held |

Both complaints were the checker's. The five had been evicted, and are meant to be told at once. The one came from `WriteGate`, after a client had been silent for 2.75 s of its 6 s.
The checker now allows just that, and asks that nothing is served afterwards. The same records then held, and three lies that we planted in one were caught. Nobody else has read those two corrections.

| Commit | Other runs | Result |
|---|---|---|
| ba278285 | Seeds 810000 to 810249, the last hundred with `--netty-clients --pile-ups` | Passed |
| ac1ca78d, before its rebase | Seeds 810250 to 810399, with `--pile-ups` | Passed |
| c42ec96e | Seven scripts with the habits of other clients, hand-typed settings and a node that is behind | Passed |
| ba278285 | The 56 old reproductions, three at a time on six cores | **Three failed.** Behind 113,700 abandoned sessions, locks were seen at T + 7.9 s. At a load of 250, one server took no write for 14.5 s after a follower was cut off, and one for 20.5 s while the leader lost large packets. |
| ac1ca78d, before its rebase | Those three, one at a time, at a load of 70 to 120 | The last two passed, and we did not trace their failures. **The first failed again:** see below. |

## What was mended

**A loop could sleep on frames that it had gathered.** It ran its last tasks, and then went on with the sockets that had waited for their turn. Whatever those left waited for the next wake-up, which on an idle loop took a second. We found it by reading. The test is in `NettyLoopTest`.

**Slow disks narrowed a loop's room to 60 writes.** That shortens no sync. Version 0.3 ignored round trips of over 500 ms, and so kept its 512. These are the writes in 15 s of the median of 200 Curator clients that wait for each and rest for 200 ms, beside 200 that send five a second, on one server. Each pair ran side by side.

| Option | Syncs of 200 ms: 0.3, new | 500 ms: 0.3, new | Verdict |
|---|---|---|---|
| As it was | 19, 6 | | |
| Ignore such round trips again | 19, 5 | 10, 16 | Our first fix. A write now takes two syncs, which stay under 500 ms. And a swamped store would keep its queue. |
| **A floor of 10 MB a second for all but 100 ms of the round trip** | 16, 17 | 9, 12 | Chosen. A store that carries more than that still has its queue cut. |

It changes nothing for round trips of up to 200 ms. At syncs of 100 ms both versions were held back: 7 writes for 0.3, and 12 with the first fix. It was not timed at the peak. The tests are in `AccountTest`.

## The client that is too busy to ping

150 Curator clients with T = 10 s listed each of two servers ten times. A third were idle, a third wrote in turn, and a third were *busy*: they sent five writes a second without waiting. Each row is one run, unless it says otherwise.

| Syncs, fault | 0.3: moved, lost its session | Now: moved, lost | Busy ones that moved, and were suspended again |
|---|---|---|---|
| 200 ms, kill | 74, 74 | 73, 0 | 22, 13 |
| 300 ms, kill | 73, 73 | 69, 0 | 22, 22 |
| 500 ms, kill | 74, 74 | 76, 0 | 27, 27 |
| 200 ms, pause | 71, 71 | 78, **4** | 22, 11 |
| 1 ms, pause, three runs | | 223, **6** | 81, 0 |
| 200 ms, with 600 clients and only one address of twenty out: two pauses and a kill | | 82, 0 | 26, 19 |

So it is nowhere worse than 0.3, and a live client keeps its session at 200 ms. The losses need half of the addresses frozen, and happen on quick disks too.
But at 200 ms 9 of those 70 busy clients had made 15 writes or fewer after 28 s, and from 300 ms none could write.

We left that. An early answer comes before its attempt has written anything, so no other attempt can know of it. Any that serves writes without a ping can therefore land one after that answer. A sealed gate, a delay and a guess from the client's habits all leave that window.

## Locks behind abandoned sessions

A flood opens sessions for 35 s and drops them, so that all are due at once. A lock that is due just after is found only once each of them has been looked into. We guessed that ending them slows that down, and [a patch](breaking-the-shared-receipt.patch) makes them wait. These are single runs on six cores.

| Version | Sessions | The last lock went at | With all three side by side |
|---|---|---|---|
| 0.3 | 491,400 | T + 6.7 s | 27,000, and T + 1.8 s |
| Now | 508,800 | T + 6.8 s | 25,500, and T + 2.1 s |
| With the patch | 485,700 | T + 9.2 s | 24,000, and T + 1.6 s |

So the fault is not new, and the patch is not applied. The scan of a slice is the next suspect, since it must be whole and at one version.
In virtual time, with the model store's short pages, 60,000 made-up heartbeats began to expire after 2.5 s at trips of 100 ms. Of 240,000 none had in 12 s, nor of 60,000 at trips of 400 ms. We did not trace that.
[The cause was another](../bugs/sessions/bug-a-crowd-of-due-sessions-stopped-the-timekeeper.md), and is mended.

## The changed tests

| Change | Verdict |
|---|---|
| `EarlyWelcomeTest`: back at the third attempt | **Weaker, as is meant.** The bound of 4 s is unchanged. No case has a busy client. |
| Its other cases, and 150 attempts for 30 | As strict. The test of passwords needs as many answers as before. |
| `ArchiveTest`, `ChangeStreamTest` | Stricter about what is kept. Of 8 MB, only the length and the last byte are compared now. |
| `RecoveryTest`, `RandomPipelineTest`, `RandomLagTest`, the stored bytes | As strict or stricter |
| `aFoldThatTakesAWholeRoundIsGivenUp` | Sound for the expiry. Nothing bounds the shared feed's bytes there. |
| `SharedReceiptTest`: the attempt overtakes the retries | Stricter. The old one could not fail. |
| `CostOfARoundTest` | **Looser, as is meant.** With patient clients it allows 1.4 times the rounds and 2.8 times the syncs of sections. It still pins that neither grows with the clients. |
| `ReleaseTest`'s class path | As strict |
| `PacerTest` | As strict. The fallback is a quarter longer, and a new case pins the early send. |

## Wrong guesses

- That a session's end could erase its receipts and keep its epoch, which `Doubt` would take for an abort. They go together.
- That the reply to an old piece of Go's list could set its zxid back, so that the new list was passed over too. It never does.
- That a held group could miss a name that the one before had taken. It cannot, but the other tests of `DeepStormTest` passed without that guard. A new one there fails at 7 of 16 seeds without it, and passes all with it. Its first form freed each name too soon to notice.
- That an overfull store could still refuse a step of a cleanup. Ten more sizes of ACL passed. Four other shapes could not be set up.
