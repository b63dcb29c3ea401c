# Trying to break the new servers

2027-01-08 · current

**The problem.** The servers' request path was rewritten in one afternoon: [connections](../decisions/requests/a-flat-connection.md), [leases](../decisions/sessions/a-lease-of-numbers.md), [flow control](../decisions/capacity/account-once.md), [reads](../decisions/requests/reads-in-one-batch.md), [writes](../decisions/requests/a-plain-first-attempt.md) and [watches](../decisions/watches/one-horizon-for-events.md).
A model that wrote none of it read most of that code, recorded clients under faults, and read the changed tests. It found no wrong answer, and one needless hang-up.

## What is promised, and how it was checked

The recorder and checker of [the fourth round](fault-check-of-the-fourth-round.md) ran again with half their sessions. Two things were added, also outside the repository.

- **Arenas.** Up to 14 sessions share a fresh subtree. They send pipelines up to 200 deep of creates, deletes, sets of up to 1 MB, ACL changes, multis, reads, pings and all kinds of watch. Some read slowly, break their connections, or list 80 kB of watches. A model replays the requests in the order of their zxids. It judges as far as the first write that has no answer.
- **Stock clients.** Five sessions each of kazoo, Curator on the Java client, and Go. They run their own lock recipes, and share one counter of conditional sets, with a watch.

| Promise | What the record must show, besides the fourth round's checks |
|---|---|
| *durable*, *atomic*, *sequential* | Every reply, refusal and Stat (times aside) is the model's. |
| *ordered* | What a lone writer finds after a broken pipeline is a prefix of that pipeline. |
| *event-first*, *resumable*, persistent watches | The events between two replies are exactly the model's, and their zxids never fall. |
| ACLs | A request is refused, and an event withheld, exactly as the ACL at its zxid says. |
| *fresh* | No zxid or version is below one that anybody had been told before. |
| *prompt-cleanup* | An ephemeral that was created ahead of a pipelined close is gone at its reply. Only `chaos` checked T + 5 s. |
| *no-early-expiry*, *final* | As in the fourth round. |
| Locks | Holders do not overlap, and their czxids rise. |

Not checked by us: containers and TTLs (only `chaos`), quotas, a full store, TLS, logins, backups, FoundationDB, power loss, separate machines.

## The runs

Each had three store nodes and three servers on six cores of a crowded machine, and was run once. Servers were killed, paused, cut off and drained. Store nodes were killed, paused, cut off, slowed, and given old and empty disks.
*Mixed* means that cb78f24f founded the cluster and one server stayed on it, while store nodes became new as they restarted.

| Commit | Run | Faults | Replies | Events | Result |
|---|---|---|---|---|---|
| e8b9fe79 | Ours | 13 | 193,824 | 102,966 | **Four complaints** of an ephemeral after a close. See below. All else held. |
| e8b9fe79 | Ours, mixed | 18 | 274,018 | 129,577 | Held |
| e8b9fe79 | Ours, beside `fleet` at twice what the cluster served, with a backlog of 20 s | 13 | 88,098 | 49,870 | Held. `fleet` had no wrong answer, and lost no session. |
| e8b9fe79 | `chaos --all-faults --seed 501`, with `fleet` | 7 | 82,314 | 137,553 | Held |
| e8b9fe79 | `chaos --all-faults --pile-ups --seed 502` | 14 | 92,874 | 199,391 | Held |
| e8b9fe79 | Ours, with 27 planted lies: a missing event or a wrong Stat | | | | All caught |
| The fix below, before its rebase | Ours, mixed | 15 | 209,556 | 100,831 | Held |
| 62b718a2 | Ours | 12 | 203,588 | 98,243 | Held |

The four complaints are put down to the recorder. It named that node by a counter that all arenas shared, so one arena could find another's, and two of the four name the same node. The record did not keep the owners. With a name for each arena there were none.

## A handshake that was hung up on

`HeavyPipelineTest`'s test of loans had failed, and its handshakes had been moved ahead of its faults. The system was at fault, and the old test is back.

An attempt to open a session may commit with an unknown outcome. The next then found the session live, and dated its heartbeat as for a resumption, by the handshake's arrival.
After five seconds of further failures that lease was over before the answer, so the server hung up. A date keeps a dead client's handshake from prolonging its locks, but a new session has none. It now gets no date.

| With every fault at one in five | Failed handshakes of 5,000 | Mean time | Over 3 s |
|---|---|---|---|
| Before the rewrite | 7 | 1.05 s | 354 |
| After it | 22, all for this cause | 1.03 s | 337 |
| With the fix | 0 | 1.04 s | 342 |

So handshakes had not become slower. We did not trace the seven, nor why there were more afterwards.

## Listeners that lag for minutes

The simulator's runs end before the four minutes for which events are kept. `RandomLagTest` is new: a listener falls behind for up to 200 s at a time, over many connections, dead servers and a failing store, with and without room. No run of it lost an event or had one out of order.

| Its form | Result |
|---|---|
| The first, 48 seeds | Seed 47 never ended. The test had ignored the refusal of a watch, and then listed it. It now asserts that reply, and its list fits. |
| With store faults, 72 seeds | Four sessions expired though there was room. Each had been turned away after an early welcome, which a client that reads nothing cannot see. Before the rewrite, 4 of the 13 seeds that we let finish expired too. |
| With no faults during a handshake, 48 seeds | Passed. The suite runs four. |

## The changed tests

| Change | Verdict |
|---|---|
| The test of loans | **Weaker.** Put back. |
| `ReadRunnerTest`, dropped | **Its behaviour had only moved.** `ReadsTest` has both cases again. |
| `theNewestEventsAreKeptWithoutAGap` | **Weaker in one way:** past four minutes a busy path crowds out a quiet one's last event. The guide promises only the last 4 kB. It is stricter about gaps, and has four cases for one. |
| The guide's new exception for a request with over 50 kB of events | **A smaller promise,** and we found no test that pins it. |
| Three cases of `OverfullStoreTest`, dropped with the format of 0.2 | **The code that passes over such nodes is still there.** No test of `server/core` with an overfull store reaches it. We do not know whether anything can. It has since been deleted: `soIsEveryStepOfACleanup` finds no shape whose step is refused. |
| The costs of a lock's cycle in a crowd | **Looser:** 4.25 trips for 2.26. |
| `AclRacesTest` | It pins another rule: holds after the first lost race. |
| The dropped cases of `ExpiryClockTest`, `InheritedTtlTest` and `ShortConnectionsTest` | They needed a server that runs in the format of 0.2. That of `AbsenceTest` has a successor. |
| `EventBudgetTest` | As strict. The old workload now has to deliver every event. |
| `RandomPipelineTest` | As strict by *ordered*. The wording of *durable*, "settled when the session has reconnected", holds only from its first request. |
| `AccountTest`, `SchedulerTest` | The same cases. Two exact counts became narrow ranges, since the room is in bytes. |
| `areNotSlowedByAClientThatSetsLargeNodes` | It asserts the opposite of the old test, as is meant. |
| `ParentWriteTest`, the predicates of held commits, the stored bytes | As strict. |

## Wrong guesses

- That sending a reply could call back into its session in the middle of a step. Links report only in later tasks.
- That the four expiries in `RandomLagTest` were clients given up for lost events. No list had been refused.
- Our first test of the handshake passed without the fix. Its trap was so wide that it could catch other commits.
