# A third reading of the tests of 0.5

2027-01-09 · current

**The problem.** After [the second reading](a-second-reading-of-the-tests-of-0.5.md), models that tested the next fixes found that those had loosened tests again.
A model that wrote none of the fixes gave each test its old form and ran it. What failed is *marked* as expected to fail, unless the old form had pinned a fault. T is a session's timeout.

## Put back

| Test | What had gone | Outcome |
|---|---|---|
| `EventBudgetTest` | A listener that keeps up keeps its connection, and one that has caught up keeps its session. | Three tests, marked. |
| | The bounds of 600 kB and 1.5 MB on what is stored | Back, and they hold. |
| | Copies go 150 s later, without a reply. | That pinned a loss. They get the same 300 s, from the reply in place of the events. |
| `PersistentWatchTest` | Three bounds on repeats | Five tests, marked. |
| `InheritedTtlTest` | A restored node has only the time that was left, and so has one from before an upgrade. | Two tests, marked, and one that bounds the second. The other cases took an age from wall clocks, which was the fault. |
| `BoundedWorkTest` | A bound on all that a multi of quotas reads | The old 34 MB pinned a glimpse of 38 MB of subtrees. It reads 97 MB, and may read them three times. |
| `QuotaTest` | A walk outlasts its version. | Two walks must take 14 s. |
| `EarlyWelcomeTest` | A login after 4 s away, and a bound on a late answer | The early answer was the fault. Both must come within 0.1 s of the commit. |
| `ShortConnectionsTest` | Each list is answered. | Back, and it passes. |
| `MovingWatcher` | The lock stays for 9 s after the hang-up. | That would now be 13 s after the last answer. It must stay for 9.9 s after that answer, and be gone within T of the hang-up. |
| The checker's forced repeats | They began at 0.9 T, and a removed persistent watch had no bound. | They begin at T, and must be in order, one for each change. |

## Left as they are

| Test | Verdict |
|---|---|
| The checker's login beside an unseen cleanup | The old rule failed an honest record. The new one excuses only a cleanup that may have come first: see `butNotIfAnyStatPutsTheCleanupAfterTheLogin`. |
| `FeedTest` | As strict. Its old input is now a test of its own. |
| `DeepStormTest` | As strict: as many creates are left out of its bound. Now those must succeed too. |
| `HeavyPipelineTest` | As strict. Only the floor moved, which shows that batches are held. |
| `ToldExpiredTest.oneThatOwnsNothing…` | Looser by 150 ms, which no promise concerns. It still tells "at once" from a wait of T. |
| `FollowingImportTest` | As strict. It now takes the step that 0.4's guide already asked for. |

## The changes after 27f76804

These were read, and not run.

| Test | Verdict |
|---|---|
| `ArchiveTest`, `StandbyTest`, `ShortConnectionsTest`, `EventRetentionTest`, `LoadedWatchTest`, `UnprovenListEndTest`, `SharedReceiptTest`, `CleanupDeadlineTest`, `IntakeTest` | As strict, or stricter. What demanded a loss demands the opposite. |
| The checker, for Node.js | Looser, and accepted. It may get a spent watch's event if it asks ahead of its list. Its library drops that, and it no longer waits for T. |
| `ToldExpiredTest`, a session that was given up | **Looser:** it lost its mark on an easier input. The old input is back, marked. |
| `AbandonedHandshakeTest`, a write behind a prompt handshake | **Looser:** it came to need TLS. The plain form is back, marked. |
| `FoundationDbTrapsTest` | **Looser,** since its fix was undone. `VersionstampMappingTest` has its marked test again. |
| `CleanupDeadlineTest`, one lock beside new ACLs | **Looser:** its syncs went from 500 to 400 ms. The old input is back, marked. |
| `ExportedSessionsTest`, `BirthmarkTest`, and the others through 27877a98 | As strict. |
