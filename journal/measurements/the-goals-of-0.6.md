# The goals of 0.6, beside what was measured

2027-01-10 · current

**The main job's goal is missed, and so are most goals of speed and of recovery.** The features are built. The goals were given, and every other figure is measured. Figures are [of the released code](closing-check-figures.md), unless they link elsewhere. Slashes separate runs.

The closing check also covered [the promises](closing-check-promises.md), [upgrades and old formats](closing-check-upgrades.md), [earlier bugs](closing-check-reproductions.md), [the last changes](../experiments/breaking-the-last-changes.md) and [the manual](../experiments/a-newcomer-on-kubernetes-and-in-the-code.md). It was to have a machine to itself, but its testers shared one. Only the figures had their own.

## The main job

| Figure | Goal | Measured | |
|---|---|---|---|
| Ten minutes at 150,000 writes a second | A p99 of 25 ms, in two runs of three | One run fell behind, and 3.6% of its writes failed or were never sent. [An earlier commit's one run](ten-minutes-at-the-target-rate.md) had a p99 of 185 ms. | **missed** |
| The servers' CPU for a write, beside 0.5 | 0.7 | 0.93 | **missed** |
| Allocated for a write; sent to the store | 4 kB; 1.8 kB | [10.2](the-main-job-with-own-cores.md); [2.55](../decisions/requests/the-ledger-of-a-write.md) | **missed** |
| Highest rate at 25 ms with TLS | 100,000 | 85,000, in one run | **missed** |
| Reads a second at 25 ms | 500,000 | 505,000, in one run | met once |

At 25 ms, 0.6 holds no higher rate than 0.5. From 112,000 to 150,000 its tail is shorter. Up to 100,000 its events are slower, at a p99 of 43 to 71 ms where 0.5 mostly had 19 to 37, since [herds are paced](../decisions/watches/pacing-herds.md).

## The store

| Figure | Goal | Measured | |
|---|---|---|---|
| Its CPU for a write, beside 0.5 | 0.6 | 0.90 | **missed** |
| Bytes written to disk at 100,000 | 200 MB/s | [284 to 300](../decisions/store/what-the-disk-is-asked-for.md) | **missed** |
| The leader, with 64 clients and 24 nodes | 1,000,000 a second | [285,000 to 411,000](../decisions/store/the-leaders-threads.md), on crowded cores | **not shown** |
| Sections at one node, with 64 servers | Under 12,000 a second | [10,696](../decisions/store/a-budget-of-bundles.md), in virtual time | met |
| Checkpoints | 400 MB/s | [581 / 562 / 427](../decisions/store/writing-less-and-returning-sooner.md) | met |
| Memory for each further znode | 260 bytes | [262 outside the heap, and 308 in all](a-hundred-million-znodes.md) | nearly |
| 100 million znodes on one node | Served, restarted and backed up | [Once](a-hundred-million-znodes.md): a p99 of 12 ms at 30,000 a second, 56 s and 422 s | met |
| Four times the machines | 3.4 times the peak | [An estimated 3.0 and 2.3](four-times-the-machines.md); 3.0 and 3.1 were counted at earlier commits | **missed** |

## Failures at 105,000 writes a second

| Figure | Goal | Measured | |
|---|---|---|---|
| The leader is frozen | 2 s | 1.9 / 2.0 / 2.9 | **missed** |
| A server is killed | 2 s | 2.9 / 1.9 / 2.9 | **missed** |
| A store node restarts | 5 s | 34 / 18 / 17 | **missed** |
| All store nodes are killed: they serve; the backlog is gone | 5 s; 15 s | 19 / 14 / 14; 35 / 29 / 30 | **missed** |
| A bystander's p99 while a rack expires, in its own benchmark | 25 ms | 42 / 62 / 39 | **missed** |
| No session expires | | None did here. [Some did](four-times-the-machines.md#expired-sessions) on overloaded separate machines. | met here |
| A standby; an archiver | 300,000 a second | [189,000 to 221,000; 254,000](../decisions/recovery/a-standby-waited-for-its-own-loop.md), on crowded cores | **not shown** |

[Admission over a slow store](../decisions/capacity/admission-over-a-slow-store.md), [a slow survivor](../decisions/store/one-slow-survivor.md), [five voters](../decisions/store/five-voters-with-three-copies.md) and [the best-placed leader](../decisions/store/the-best-placed-leader.md) are built. [A quick return](../decisions/store/reading-the-log-once.md) needs a new design.

## A few waiting clients, as multiples of ZooKeeper's rate

| Work | Goal | Measured | |
|---|---|---|---|
| Sets by 1, 12 and 48 | 1, 1, 1.5 | 1.06, 1.20, **1.32** | two met |
| Ephemerals, by 12 | 1 | 1.08 | met |
| A lock, alone and with 24 contenders | 1, 1.2 | 1.00, **0.72** | one met |
| Gets by 1, 12 and 48 | 0.85, 1.1, 1.5 | **0.84,** 1.18, **1.20** | one met |
| Sets and gets of 150 kB | 1.2, 1 | **0.81,** 1.07 | one met |
| The wider survey | No row under 0.8 without a floor | [TLS and large values were under it](../decisions/testing/the-survey.md), and were not timed again | **missed** |

## Structure, features and the manual

| Figure | Goal | Measured | |
|---|---|---|---|
| The wrong answers of 0.5 | Their 23 scripts pass | They do. [Some bugs stay open](../bugs/what-stays-open-in-0.6.md). | met |
| The 131 older scripts | All but two pass | Those two failed, three more did, and four could not run | **missed** |
| Lines of `server/core`; of the four modules | 33,000; under 62,000 | 37,100; 73,400 | **missed** |
| The largest cycle in a package | 6 classes | By a count of names: 7 in `txn`, 26 in `tree`, 14 in the store's client, and five more packages over 6 | **missed** |
| Mutable flags of sessions and watches | Under 50 | 45, when the state machines had landed | met |
| A newcomer follows a write, a reconnect and a promotion | Without getting lost | A model needed more than the page had, and mended it | not shown again |
| New keys wait for the confirmation | All | [One mark](../experiments/breaking-the-last-changes.md) does not, and 0.5 ignores it | nearly |
| Kubernetes and daily operation | Each job is done from the manual | Models did each, with a stand-in for the kubelet. The slow log's cost of 1% was not timed. | met, but for that |
| Copying and deleting 5 million znodes | A minute | [24 and 22 s](../decisions/testing/the-survey.md), in one run | met |
| ClickHouse's requests | Its real client works | [It does](../decisions/clients/clickhouse-keepers-requests.md) | met |
| `bin/test` on 32 cores | Ten minutes | 21 with FoundationDB. Its jobs take 20,700 s of CPU. | **missed** |
