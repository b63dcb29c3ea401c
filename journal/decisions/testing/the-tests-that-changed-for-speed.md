# The tests that changed for speed

2027-01-10 · current

## Problem

Tests, checks and planted defects changed between `8906c73a` and `67ac8bd3`, each by the author of the change beside it. A model that had written none of them compared each with its earlier form, as in [an earlier reading](a-second-reading-of-the-changed-tests.md). A verdict rests on reading, unless it names a run.

## Those that are looser

| Test | Verdict |
|---|---|
| The benchmark's quiet host | **Looser, and kept.** Cores may be slow by up to 1.75, not 1.25, if they are quick at rest and our own load fills them. That allowance was [chosen after runs had been judged](a-quiet-host-and-a-floor.md#our-own-load-is-no-neighbour), which `Host` now says. The mark passes or fails nothing, and a wider one excuses fewer misses. The old verdict can still be read from `coreSlowdown`. Each rate of `fleet` also has a quarter of a second of rest before its warm-up and after its last answer. |
| `CatchingUpTest`, much that was missed | The same bounds no longer show that both peers are asked, because one is now meant to be enough. A new case holds a single peer to them. |
| `ConfinementTest` | Loops are meant to return after 4 s, not 60, so two cases went. Loops that never fit may spend 15 s of 600 on their cores, and the old rule would have allowed about 30. |
| `SectionLogTest`, parsing | A start is meant to parse what it replays. The case now hurries the scan, and still shows that a peer's question parses nothing. |

## The tests of open bugs

All became stricter, since they had accepted any failed assertion. But many still took more than their own bug for the expected failure. **They are mended,** and each still fails where its reason says.

| What `KnownBug.showsIn` also covered | Where | Now |
|---|---|---|
| Setting up, or a call that might get no reply | Seventeen classes. `PersistentWatchTest`, `ParentWriteTest` and `MayStopTest` had nearly their whole story in it. | That comes first. |
| A lock that goes too early, beside one that goes too late | `CleanupDeadlineTest`, `HeartbeatDateTest` | Only too late is expected. |
| A lost event, beside a late or repeated one | `PersistentWatchTest`, `WatchListTest`, `LateWatchListTest`, `DoubtfulWatchListTest`, `LoadedWatchTest` | The event must come. |
| The opposite fault | A rate that is exceeded in `MovingRateTest`, and no yes at all in `MayStopTest` | Either fails the build. |

Where the bug is that a call fails or a session ends, the call itself stays inside.

## Those that are as strict

| Test | Why |
|---|---|
| `RollTest` | The same assertions, with 7 s for them where there were 250 ms. |
| `SectionLogTest`, a torn end | It failed when we let the log sync before it is open. It now also asserts that its early entry comes during the scan. |
| `CatchingUpTest`, the first to replay | The others are slowed in applying, not in reading. It still asserts that they are replaying when the write is done. |
| `ThreadPlacerTest` | The servers' four shares are meant to be one. It also checks a collector. |
| `ShardTest`, `SegmentTest`, `SummaryTest` | New signatures, and a new column. |
| `Hammer`, `SimulatedDisk` | They only record more. |
| `SeedsTest`, the simulator's `Run` | Sixteen runs are new. The others draw no further number, and keep their seeds and limits. |
| The history checker | Two excuses came and [went again](../../bugs/watches/bug-three-seeds-with-a-late-watch-list.md). It is unchanged, as is `costs.txt`. |
| Four planted defects | Each plants the same fault. |

## The new tests

Each asserts something, and most run in virtual time from fixed seeds. `SideBySideTest` and the two of `queues` run in real time, but bound no time. They and `ThreadPlacerTest` passed six times of six.
No test has `ThreadPlacer` leave a process alone until it has started.
