# A second reading of the tests of 0.5

2027-01-09 · current

**The problem.** A test that is itself wrong must be replaced by one as strict, and its author is the wrong one to judge that. Many tests of 0.4 had come to demand a fault.

**The method.** A model that wrote none of the changes read every test, fixture, checker and planted defect that was changed or deleted between d1f56b7f and d7cb953b, and the changes to the guides that make promises. It ran nothing, so no verdict shows that a test can still fail. Each doubt went to the author of its change, and the outcomes are those at 33fcbd77. T is a session's timeout.

## Weaker, and not by the owner's order

| Test | What it no longer checked | What makes it as strict | Outcome |
|---|---|---|---|
| `EventBudgetTest.aModestListener…` | That a folded event comes once to two overlapping watches. | List both on every connection. | Done. |
| `EventBudgetTest.copiesGoWhen…`, `replayedLastEvents…` | A connection that never reads. | Keep that input: the event arrives, and the copies stay within the budget. | Done: the copies go, and that client expires. |
| `LateWatchListTest`, two tests | They demand a repeat. The owner chose that, but no test showed the right behaviour. | Keep one old assertion, expected to fail. | Done. |
| `WatchTest.aPieceThatWaitsForTheLease…` | A wait of 7 s. It had become 3 s. | A longer T, and the old wait. | Done: 7 s, at T = 30 s. |
| `SaslTest.butAJavaClient…` | A pause of 3 s. Only a comment said that it is now answered. | Assert that answer. | Done. |
| `BacklogTest.aCClientWhichNeverPings…` | T = 4 s. | Bring the case back. | Done, and expected to fail. |
| `EvictionTest`, `TenantsTest` | That an evicted holder is hung up on in 0.1 s, and is `LOST` before its lock passes on. Now it is 4.1 s and `SUSPENDED`. | Nothing: the old order [gave a lock two holders](../../bugs/sessions/bug-a-client-was-told-expired-before-its-nodes-were-gone.md). But check at the least T, and at many moments, that the hang-up comes first. | Done. One of six cases failed, so the hang-up now comes at least 1 s before the session can expire. |
| `InheritedTtlTest.soDoesOneThatWasLoaded…` | That the node goes at all. Only a test that is expected to fail was left. | Keep the bound of two minutes beside it. | Done. |

## No weaker, but in doubt

| Test | The doubt | What settles it | Outcome |
|---|---|---|---|
| `EventRetentionTest.theNewestEvents…`, `behindALongReply…` | After a move, the first demands that a session is served with at most 299 of its 1,103 events, though there is no proxy. The guide no longer admits that loss. The second accepts 50 of 500. | Demand all events, or an expiry. | It was [a bug](../../bugs/watches/bug-time-passed-for-a-receipt.md). Both now demand all. |
| `ForcedSkipTest.aNodeThatReturnsInTheMoment…` | It aims at a race 1.2 to 1.5 s after a force whose timing has changed, and passes if it misses. | Try more moments, or assert that both outcomes occur. | It tries every 50 ms of the first 2 s. |

## Weaker by the owner's order

| Test | The change | The order |
|---|---|---|
| `PlannedMoveTest` | Five tests are deleted, and three allow repeats or need a reply. | Repeat, and never lose. A close confirms nothing. |
| `NettyNetworkTest`, `StoredBytesTest`, `SimulatedLink` | The checks of an orderly close went with their code. | The same. |
| `EventBudgetTest`, four other tests | A listener expires where it was served, or must catch up by a reply or for longer. | TCP's acknowledgement confirms nothing, and no gap is silent. |
| `SilentCrowdTest`, five tests; the mark in `BacklogTest` | A silent client gets its whole batch only if it owns no lock. | Only a client shows that it is alive. |

## As strict, or stricter

| Tests | Why |
|---|---|
| `ReplayTest`, `DoubtfulWatchListTest`, `ExpiryClockTest`, `MemoryBudgetTest`, `ParentWriteTest`, `PersistentWatchTest`, `QuotaTest`, `SetBackStoreTest`, `SocketFloodTest`, `WatchListTest`, `CleanupDeadlineTest` | What demanded a fault, or allowed one, now has a test of the right behaviour that is expected to fail. |
| `LoadTest`, the paused owner of `SilentCrowdTest`, the drain of `SaslTest`, the other changes to `EventRetentionTest` | They or their successors now demand the right behaviour. |
| `PromotionTest`, `StandbyTest`, `Regions` | The limits stand. The refusal, the kill and the check for a contradiction have only moved. |
| `OperatorTest`, `CatchingUpTest`, `DamagedDiskTest`, `RejoinTest`, the rest of `ForcedSkipTest` | They wait 11 s before a force, name the lost, or end a client that saw lost writes. `ForceTest` and `LossSignTest` check what that leaves out. |
| Go's handshake in `WatchListTest` and `DoubtfulWatchListTest`; the third key in `WatchTest` | No real session changes its library. The count is still exact. |
| `FoundationDbNeighbourTest` | Its backup is like one of 0.4. No assertion changed. |
| Two planted defects | Each is the same defect in new code. |
| The simulator, `UpgradeTest`, and all others | New options, signatures, names, versions or cases only. No checker's code changed. |

## The promises

`SECURITY.md` did not change.

| Promise | Verdict |
|---|---|
| A drain may repeat a persistent watch's events, a spent watch may fire again, and a list may wait after a crash. | Weaker, by order. |
| A session expires after a gap from want of room, an import or a restore. | Weaker for sessions and stronger for events, by order. |
| A late login brings its event after later replies. | By order. The event used to be lost. |
| After an import or a restore, Go or Node.js can read a change before its event. | **Weaker, against the order.** It admits an old fault, which has a marked test. |
| An evicted holder is only `SUSPENDED` before its lock passes on. | **Weaker, with no order,** for the reason above. |
| The calls ahead of a close that is not awaited are served for a second at most. | A new limit, which comes with carrying that close out. |
| A paused client's lock, a slow list, a proxy's close, and tokens after a second restore on one machine. | Stronger: their exceptions are gone. |
