# Each trap of the store's design, and what would notice it

2027-01-05 · current

## Problem

[The order log's design](../store/order-log.md) came with a list of traps, and a review on paper added fifteen counterexamples (all [given](../architecture/goals.md)). Each was to get a fault
in the simulator and a planted defect. The store had 72 such defects, but nobody had gone through the list to see which traps had none.

## Options

| option | verdict |
|---|---|
| Plant each defect, and search seeds until one catches it. | Most of these traps need three or four events in one order within milliseconds. [Two such defects](checking-the-store.md#can-the-checks-fail) got past 320 storms each. |
| **Play each trap directly in a test, and have the defect name that test.** | It takes a second, and does not depend on the timing of anything else. The random faults remain, for the traps that nobody has listed. |

## Choice

The defects are patches in `testing/simulator/defects`, and `bin/plant-defects` shows that the test which each names passes without it and fails with it. "Seeds" means that
the simulation of the whole system catches it. The second column names the faults of `FaultSuite` that bring about the trap's situation while a history is
recorded and checked, and "simulate" those of the whole system. Where it is empty, only the tests do. **We did not try whether those faults alone would catch each defect.**

### Commits, freshness and trimming

| trap | struck under load by | tests | planted defects |
|---|---|---|---|
| Only the leader judges, and a new one knows no earlier write. | `KILL`, `PAUSE` | `DurabilityTest`, `ResolverTest` | `store-new-leader-has-no-floor`, `store-resolver-forgets-a-full-bucket` |
| A bundle goes to one leader in one term, and is ordered at most once. | `BROKEN_LINKS`, `DEPOSED_LEADER_WAKES` | `SequencerTest` | `store-bundle-is-ordered-twice`, `store-bundle-outlives-its-term` |
| A late bundle holds up no other. | `CLIENT_MISSES_A_REPLICA` | `SequencerTest` | `store-late-bundle-holds-up-others` |
| A bundle needs the synced copies of a majority. | `POWER_LOSS_EVERYWHERE`, `TORN_WRITE` | `SequencerTest`, `DurabilityTest` | `store-one-replica-is-enough`, `store-held-before-sync` |
| An entry commits early only in its own term, and on its own leader's copies. | `STORM_WITH_MESSAGES_ASTRAY` | `VoterTest` | `store-older-term-commits-by-count`, `store-ack-outlives-its-term`, `store-late-ack-counts`, `store-commit-covers-unmatched-entries`, `store-voter-acks-unmatched-entries`, `store-follower-acks-before-sync`, `store-replaced-entry-counts-as-synced`, `store-deposed-leader-is-followed` |
| A replica drops uncommitted entries that a new leader replaces. | `CUT_ONE_WAY` | `DurabilityTest` | `store-replaced-entry-is-applied` |
| A fresh version is a committed one, at or after the greatest answer of a majority. | `DEPOSED_LEADER_WAKES`, `CUT` | `TrapsTest`, `ReadIndexTest` | `store-fresh-version-from-one-voter`, `store-poll-takes-the-least-answer`, `store-polled-round-is-given-out`, `store-poll-commits-an-older-term` |
| A voter that is rejoining answers no poll. | `OLD_DISK`, `EMPTY_DISK` | `RejoinTest` | `store-rejoining-voter-answers-polls` |
| A new leader soon passes whatever a deposed one synced. | `KILL` | `VoterTest` | `store-new-leader-appends-nothing` |
| A fresh read in one trip is right at a fresh round. | `CLIENT_MISSES_A_REPLICA`, `SLOW_LINKS` | `ReadTest`, `FreshnessTest` | `store-one-trip-read-ignores-the-term`, `store-one-trip-read-misses-a-pending-write`, `store-one-trip-read-mixes-versions`, `store-one-trip-read-passes-a-missing-section`, `store-one-trip-read-takes-a-stale-answer` |
| A replica's word that it holds a section dies with its process, and ends at a deadline. | `OLD_DISK` | `SequencerTest`, `SectionIndexTest` | `store-held-outlives-its-incarnation`, `store-held-section-dropped-early`, `store-bundle-outlives-its-deadline` |
| A replica that lacks a section fetches it, logs it, and answers no read meanwhile. | `CLIENT_MISSES_A_REPLICA` | `DurabilityTest`, `OperatorTest`, `FreshnessTest` | `store-fetched-section-is-not-logged`, `store-missing-section-is-skipped`, `store-read-does-not-wait-for-its-version` |
| A section is checked against the entry's checksum. | `FLIPPED_BIT_IN_LOG` | `SequencerTest`, `DurabilityTest` | `store-leader-ignores-the-checksum`, `store-replica-ignores-the-checksum` |
| A section is kept until a checkpoint covers it, and a report of one dies with its process. | `ONLY_CHECKPOINT_LOST` | `TrimmingTest`, `TrapsTest` | `store-sections-trimmed-once-applied`, `store-checkpoint-report-outlives-its-node` |
| A replica set without a majority neither ages sessions nor fills the heap. | `NO_QUORUM_OF_REPLICAS`, simulate | seeds, `FullOrderLogTest` | `clock-ignores-a-partial-outage`, `store-order-log-has-no-bound`, `store-full-log-makes-no-checkpoint-due` |
| A leader that is slow on its links or its disk hands over. | `SLOW_LINKS`, `SLOW_DISKS` | `FailoverTest` | `store-slow-leader-stays`, `store-leader-with-a-slow-disk-stays` |
| Elections back off, and survive disks that take a second. | `SLOW_ELECTION`, `SLOW_DISKS` | `VoterTest`, `ElectionTest` | `store-election-does-not-back-off`, `store-election-forgets-slow-pre-votes`, `store-election-keeps-splitting-votes`, `store-election-outruns-a-slow-disk`, `store-election-outruns-a-slow-voter` |
| Raft's rules for votes. | `STORM` | `VoterTest` | `store-vote-before-sync`, `store-vote-compares-rounds-alone`, `store-vote-for-a-shorter-log`, `store-restart-gives-a-second-vote` |
| A hot owner's transactions overlap, but keep their order. | simulate | seeds | `storm-group-does-not-depend` |
| A log file that is used again brings back no old record, and a torn end is told from damage. | `TORN_WRITE`, `FLIPPED_BIT_AT_LOG_END` | `WriteAheadLogTest` | `store-recycled-segment-revives-records`, `store-torn-end-is-damage`, `store-damage-is-a-torn-end` |

### Tails and counts

| trap | struck under load by | tests | planted defects |
|---|---|---|---|
| Rows and their watermark are one ordered stream. | `CUT` | `ClusterContractTest`, `OpenTailTest` | `store-watermark-overtakes-its-rows`, `store-slower-node-hides-a-trim` |
| A tail changes replicas by its cursor. | `KILL`, `BROKEN_LINKS` | `ClusterContractTest`, `OpenTailTest` | `store-tail-switches-by-version`, `store-tail-repeats-entries`, `store-slower-node-revives-an-entry` |
| Pages are bounded, and a reader that is too late finds the trimmed marker. | simulate | `ClusterContractTest`, seeds | `store-tail-page-has-no-bound`, `trimmed-feed-goes-unnoticed` |
| Writes still conflict with a new backup and with new watches. | simulate (watches) | `BackupTest`, seeds | `writer-misses-a-new-backup`, `writer-misses-a-new-persistent-watch`, `writer-misses-a-new-watcher` |
| A loop has its rows before it replies. | simulate | seeds | `reply-overtakes-event`, `high-fan-out-reply-ignores-the-shared-log` |
| A herd does not hold up outcomes. |  | `BoundedWorkTest` | `herd-is-told-at-once` |
| A count is never guessed, and takes 128 bits of a hash. | `STORM` | `ResolverTest` | `store-count-is-guessed`, `store-count-trusts-a-short-hash` |
| The log keeps ten seconds of counts. | `WRONG_CLOCKS` | `TrimmingTest` | `store-count-trimmed-early` |
| A delete in between conflicts, and replies are corrected by the count. | simulate | `ContentionTest`, seeds | `blind-set-misses-a-delete`, `version-of-a-blind-set-uncorrected`, `recovered-set-is-not-counted` |

### Growing, zones and restarts

| trap | struck under load by | tests | planted defects |
|---|---|---|---|
| A bundle that was cut for another layout is refused. | `RESIZE` | `SequencerTest` | `store-bundle-for-an-old-layout`, `store-bundle-waits-across-a-move` |
| An incoming node does not count, and becomes a replica only when it is ready. | `RESIZE_IN_STORM` | `SequencerTest`, `MoveTest`, `RebalancingTest` | `store-incoming-replica-counts`, `store-switch-to-an-unready-replica`, `store-switch-to-a-lagging-majority` |
| A copy gets each write once. | `RESIZE`, `EMPTY_DISK` | `MoveTest` | `store-copy-misses-the-writes-meanwhile`, `store-copy-repeats-the-writes-meanwhile` |
| A replica is right at the versions that it has, and says which it lacks. | `RESIZE` | `MoveTest`, `CopiedPartitionTest` | `store-old-replica-still-answers`, `store-copy-answers-for-its-past`, `store-copied-replica-ends-a-read`, `store-switch-drops-live-versions` |
| The log is trimmed only as far as both sets allow. | `RESIZE_IN_STORM` | `RebalancingTest` | `store-log-trimmed-past-the-old-replicas` |
| A move does not wait for a dead node. | `RESIZE_BESIDE_A_DEAD_NODE` | `DeadMemberTest` | `store-plan-waits-for-the-dead` |
| Voters change one at a time: learner, promote, remove. | `REPLACE`, `RESIZE` | `RebalancingTest`, `VoterChangeTest` | `store-voters-change-two-at-a-time`, `store-layout-changes-overlap`, `store-layout-changes-before-the-term-commits`, `store-lagging-learner-gets-a-vote`, `store-voter-leaves-before-its-successor`, `store-voter-change-loses-the-majority` |
| Commits and elections go by the newest voters. | `RESIZE_IN_STORM` | `VoterChangeTest`, `MembershipTrapsTest` | `store-commit-by-the-old-voters`, `store-learner-votes-for-itself`, `store-removed-voter-never-stands` |
| Any one zone may be lost, and clients read in their own and subscribe in two. | `ALL_THAT_MAY_FAIL` | `PlannerTest`, `ZoneTest` | `store-plan-ignores-zones`, `store-client-ignores-its-zone`, `store-subscriptions-share-a-zone` |
| Five copies survive any two failures. | `ALL_THAT_MAY_FAIL` | `DurabilityTest` | `store-two-of-five-copies-are-enough` |
| A replica that is no voter restarts without word from its peers. No code waits, so there is nothing to plant. | `KILL` | `OperatorTest` |  |
| A voter trusts no disk after a crash. | `OLD_DISK`, `EMPTY_DISK` | `DurabilityTest`, `OperatorTest`, `RejoinTest` | `store-old-disk-is-trusted`, `store-empty-disks-make-a-majority`, `store-rejoin-hears-too-few`, `store-rejoining-voter-acks`, `store-rejoining-voter-votes`, `store-vote-ignores-the-floor` |
| Nor does it trust half of the voters, while they change. |  | `MembershipTrapsTest` | `store-rejoin-trusts-half-of-four`, `store-rejoin-trusts-the-other-of-two` |
| The founder of a store that has grown trusts no disk either. |  | `FounderTest`, `GrowingFromOneNodeTest` | `store-only-voter-admits-anybody`, `store-only-voter-hears-any-peers`, `store-founder-does-not-listen`, `store-founders-own-log-is-taken-in`, `store-client-believes-a-lone-founder` |
| A seal works once, at a majority of its witnesses. | `CLEAN_RESTART` | `CleanStopTest` | `store-seal-needs-one-witness`, `store-seal-works-twice`, `store-seal-outlives-a-rejoin`, `store-seal-before-rejoining`, `store-stopping-voter-promises` |

### The review's fifteen rules

| trap | struck under load by | tests | planted defects |
|---|---|---|---|
| 1. Entries are kept until most replicas have checkpointed, and installing a copy drops no section. | `POWER_LOSS_EVERYWHERE`, `ONLY_CHECKPOINT_LOST` | `TrimmingTest` | `store-log-trimmed-on-one-checkpoint`, `store-copy-drops-sections` |
| 2. What a voter said before it restarted counts no more, and one that is rejoining is no witness. | `ALL_THAT_MAY_FAIL` | `RejoinTest`, `VoterTest` | `store-rejoin-skips-the-new-term`, `store-pre-vote-outlives-a-restart`, `store-rejoin-takes-an-old-answer`, `store-rejoining-peer-is-a-witness` |
| 3. Seals are only for three voters, and a change of voters or a forced rejoin voids them. | `CLEAN_RESTART` | `CleanStopTest` | `store-seal-among-five-voters`, `store-seal-outlives-its-voters`, `store-seal-outlives-a-forced-rejoin` |
| 4. An old replica stays until most of the new set have checkpointed. | `RESIZE_IN_STORM` | `MoveTest` | `store-old-replica-leaves-early` |
| 5. A poll needs a majority of the newest voters that are named. | `RESIZE_IN_STORM` | `ReadIndexTest`, `VoterChangeTest` | `store-poll-trusts-old-voters`, `store-poll-names-the-old-voters` |
| 6. Events are delivered only through the zxid that is being answered. | simulate | seeds | `event-overtakes-a-pipelined-reply` |
| 7. Each read needs a poll that was sent after it came. | `BROKEN_LINKS`, simulate | `ReadIndexTest`, seeds | `store-poll-serves-a-later-caller`, `read-at-a-recent-version`, `overlapping-read-goes-back-in-time` |
| 8. A dependent waits for its predecessor, and fails unless that committed in this term. | `KILL`, simulate | `SequencerTest`, seeds | `store-dependent-does-not-wait`, `store-dependent-passes-a-failed-predecessor`, `store-dependent-passes-an-unknown-predecessor`, `pipelined-write-does-not-depend`, `pipelined-write-is-retried-with-its-hint` |
| 9. A tail ends where its partition leaves, and carries clears. A write waits for its watermark. | `RESIZE`, simulate | `MoveTest`, `ClusterContractTest`, seeds | `store-tail-outlives-its-partition`, `store-tail-misses-a-clear`, `store-tail-keeps-cleared-markers`, `writer-uses-old-registrations` |
| 10. An entry gives each bundle's first versionstamp, and a section changes only its own set. | `STORM` | `ClusterContractTest` | `store-versionstamps-ignore-earlier-bundles`, `store-wide-clear-crosses-sections` |
| 11. A count comes from committed entries or is forgotten, and conditional sets count too. | `KILL`, simulate | `TrimmingTest`, `ContentionTest` | `store-trimmed-count-is-zero`, `conditional-set-is-not-counted` |
| 12. Polls compare terms before rounds. | `CUT` | `ReadIndexTest` | `store-poll-compares-rounds-alone` |
| 13. Unbroken pushes past a bundle's term or deadline mean refused, and a gap means unknown. | `PAUSE`, `BROKEN_LINKS` | `ResendTest`, `DurabilityTest` | `store-commit-resent-in-its-own-term`, `store-commit-resent-before-its-deadline`, `store-commit-resent-across-a-gap`, `store-push-hides-a-gap` |
| 14. An idle log has an entry every 100 ms, and a section is logged with its client's deadline. | `STALLED_THREAD` | `RoundsAsClockTest`, `DurabilityTest`, `TrimmingTest` | `store-idle-log-stands-still`, `store-lagging-replica-refuses-a-deadline`, `store-restart-forgets-a-deadline` |
| 15. A server's tick touches every replica set. | simulate | seeds | `clock-ignores-a-partial-outage` |

### What does not apply to the store as it was built

| the design | what was built |
|---|---|
| A node takes the long way to a commit while the members change. | Every node applies the leader's own rule with the newest voters, so there is only one way. |
| A section is kept until a majority of its replicas have checkpointed. | Each replica keeps it until its *own* checkpoint covers it, which a peer can copy. |
| Three nodes might order a bundle on arrival, to save a sync. | That second path was not built. |
| A loop gets its rows before its outcome. | The client does deliver them in that order, but nothing rests on it: a reply waits for the watermark. |
| One replica of a partition moves at a time. | All move together. The old majority counts until the switch and the new one after it, and rule 4 covers the change. |
| Copies are paced. | One piece is under way at a time. No test holds that, since it concerns only speed. |
| A layout that one zone's loss would stop is refused. | `status` warns of it, since a store must be able to gain its zones one by one. `ResizingTest` holds that. |
| Votes and acknowledgements carry incarnations (rule 2). | [A new term and a token](../store/consensus.md#choice) do the same work. |

## Wrong guesses

**That elections backed off.** The test that was written for this table found that no leader was ever elected while a round trip took longer than the timeout:
see [the entry on Raft](../store/consensus.md#wrong-guesses).

**That two guards could share a test.** With every disk slow, a candidate's wait for its own sync and its wait for a voter's hide each other, and the first defect got past.
The test now slows each disk alone too.
