# A second reading of the changed tests

2027-01-08 · current

## Problem

The redesign replaced some tests and loosened others, each by the author of the change. A reader who had written none of them compared each with its earlier form.
Where reading left a doubt, we ran the old assertion on the new code, or broke the code to see the test fail. [An earlier reading](../../experiments/breaking-the-shared-receipt.md#the-changed-tests) had named two of these gaps and left them.

## Those that were weaker, and are mended

| Test | What it had lost | Now |
|---|---|---|
| The model stores | Both overlap dependent commits, so FoundationDB's branch of `CommitQueue.runAhead` never ran in virtual time. Nor had any server there ever stood on `DerivedStore`. | Nine cases of `DeepStormTest` and six seeds of `RandomPipelineTest` also run on it, and passed at once. A new case bounds a storm's latency there at 247 ms. It saw 239 ms, but 885 with the other branch's number of groups, and 321 with its size. |
| `ArchiveTest`, 8 MB | It compared the length and the last byte of one repeated letter. | Random data are compared whole. |
| `EventBudgetTest`, a fold that is given up | Its bound on bytes | 1.5 MB, like its neighbours. The store holds 1.34 MB, and 3.0 MB if the fold is never given up. |
| `CostTest`, a set alone | 7,900 bytes had become 8,100, though the cost is 7,767. Each copy of the table added its 4% anew, so costs could creep up for ever. | 7,900 again. A copy raises no bound that holds. |
| `WarmUpTest`, a store node | It accepted a warm-up that ran until its time was up. | It must end because the node has work. |

## Those that are looser, because the behaviour is meant to differ

| Test | Verdict |
|---|---|
| `AccountTest`, slow disks | **The old case fails on the present code:** at round trips of 600 ms a loop has room for 298 of 400 writers, not all. Its successor had moved to 400 ms and 1 s, and so hid that. A case now pins 600 ms from both sides. We kept the code: a floor that admits all 400 also lets more swamped stores keep their queues, and [real clients did as well as with 0.3](../../experiments/breaking-the-shared-receipt.md). |
| `CostOfARoundTest` | With patient clients, rounds are 2 ms apart and not 3, and sections no longer wait for them. The bounds follow from that: 2.6 syncs for each of 225 rounds are the 1.3 for each of 450 that other clients have. The first four cases are unchanged. |
| `EarlyWelcomeTest` | On slow disks a client is answered at its third attempt, not its first. The old case demanded the very answer that let a lost write land late. Eighteen new cases check that it cannot. |

## Those that are as strict

| Test | Why |
|---|---|
| `BoundsTest`, 22 links | 16 was a guess that never passed. 64 MiB hold 22 answers of 3 MB, so the bound has no slack. |
| `WarmUpTest`, a server | Five seconds from the kill took the place of 7.5 from the JVM's start. The thousand requests moved to `ScratchClusterTest`, without a deadline. No test has ever held the default of 7.5 s. |
| `ReleaseTest` | It asks the JVM for its class path, where it read the command line, and demands the cache too. |
| `FormatTest` | No pinned byte of 0.3 has changed, and three lines are new. |
| `ChangeStreamTest` | Stricter: the large multi must now succeed, and have its data. |

## The 159 that are skipped

`bin/test` now lists them by class. None is `@Disabled`.

| Count | Which | Reason |
|---|---|---|
| 152 | Fifteen classes on FoundationDB | They need `fdbserver` on the `PATH`. Good, but no workflow has it, so somebody must run them before a release. |
| 4 | `NettyNetworkTest` | Those transports lack what the cases test. They run on epoll. |
| 2 | `SaslTest`, `VersionstampMappingTest` | They are expected to fail, and do run. Both are [known issues](../../../docs/known-issues.md). |
| 1 | `FullSizeCutOverTest` | A rehearsal with millions of nodes, which [the guide](../../../docs/migrate/from-zookeeper.md) tells how to run. |

`KafkaTest` and `SolrCloudTest` are not in that count. `bin/nightly` runs them.

## Wrong guesses

- That ten seconds of backlog on the derived store were a fault of the queue. The model's transactions held only 32 creates, so the new case uses the latency model.
- That a create there waits for four commits, and then for those and a read. Its session asks again sooner, so it may wait for a batch before its own: eight commits.

## The last changes before 0.4

Another model, which had written none of them, read the changes from `56850360` to `95a7711d`. A verdict rests on reading, unless it names a run.

| Test | Verdict |
|---|---|
| `OneVoiceTest`, two upgrades | **Weaker, and mended.** The store had already raised itself to 0.3, so their own raise did nothing. They now go from 0.3 to 0.4. We made nodes stop checking each other's numbers after that raise: six cases fail, where none did. Nobody sleeps through the store's own raise from 0.2, but `Incarnations` looks at no format. |
| `Client.must`, a multi | **Weaker, and mended.** It no longer minded `BADARGUMENTS` in the first step. It has never minded a step's other errors. To refuse those too failed one test of 19 classes, in `PersistentWatchTest`. |
| The simulator's `Resizing` | **Weaker, and mended.** Without zones, the operator's own count always agreed that a zone was crowded. With zones the change is right. |
| `RebalancingTest` | As strict. Voters no longer change in the format of 0.2. Its successor pins the same last two steps, and one from two voters to three. |
| `ReadIndexTest` | As strict: the same answers, in the only form that still counts. |
| `InheritedTtlTest` | As strict. It makes by hand the state that an old loader left, and keeps its 118 s. |
| `BeatTest` | As strict. Two in 80 are five in 200, so it still pins the midpoint exactly. |
| `ResolverTest` | As strict. Its hashes still collide. The case of hot hashes failed when we gave each write a new place. |
| `ForcedSkipTest`, `OneSyncTest` | They too begin in the format of 0.2, and are now raised at once. What they test does not differ between that and 0.3. |
| `CrashMarkTest`, `ShardTest`, `ReleasesTest`, `RosterTest`, `QuotaTest` | The same assertions. |
| `StoredBytesTest` | One value grew, which no release has written. |
| The checker's abstention | An unfinished history exits with 3 where it might have with 1, but never with 0. The system tests take their own verdict, which does not abstain. |
| `Simulation` | Its two queues give tasks in the old order. |
| Five planted defects | Each plants the same fault, and must still fail an assertion. |

**One promise is narrower.** After a drain, each event comes once only to a client that is [back within 3 s](../watches/a-close-needs-a-prompt-return.md). In return, fewer proxies can lose events.
And names that go back after a second restore have left the known issues without a fix. They are a stated limit.
