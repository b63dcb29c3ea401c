# Cores of their own for the relays

2027-01-10 · current, but a process now [returns to its share sooner](keeping-to-the-dealt-cores.md)

## Problem

A write passes about a dozen wake-ups. The *relays* are the threads that pass it on: `store-main`, the shards, the syncs, `to-store` and the owners. On a busy machine they wait for a core nearly as long as they run.
A prototype that gave them seven of 32 cores halved the p99, where [an earlier trial](../../measurements/what-makes-the-tail.md#where-threads-run) had found no gain. We asked which division a node could make by itself, and whether `to-store` and the owners need threads at all.

The first round of trials left the choice open. [Three more](#later-rounds) led to [this one](#choice): each server of a local cluster has its own cores, and relays go first by a short time slice.

## Method

[The patch](cores-for-relays.patch) applies to `77183a7e`, and has the variants and the script. Build `lab/probe.c` as `lab/probe`, and run `lab/lab.py lab/1.txt` once for each line of that file.
Each run starts three store nodes and four servers on a virtual machine with 32 EPYC cores, and offers the main job at 100,000 writes a second. The script moves the threads between stages of 2.6 measured seconds, and tries each plan twice.
After a backlog it lowers the rate by a tenth for good, so **compare only stages at the same rate and steal.**

| Plan | Relays | The nodes' other threads |
|---|---|---|
| stock | cores 0 to 30 | 0 to 30 |
| apart | 24 to 30 | 0 to 23, with the generator |
| freeG | 24 to 30 | 0 to 23, and the generator anywhere |
| soft, softfreeG | 0 to 30 | as in apart and freeG |
| narrow | 26 to 30 | 0 to 25 |
| deal | 24 to 30 | serving loops on 10 to 23, and the rest on 0 to 23 |
| idle | anywhere | serving loops, the generator's loops, collectors, compilers and checkpoints under `SCHED_IDLE` |
| bg | anywhere | only the last three of those under `SCHED_IDLE` |
| nice | slices of 0.1 ms | serving loops and those three at nice 10 |

The script had two faults. It counted about 20 µs a write in the generator, which is known to take about 70. So it probably found only one of the generator's processes, and **most of the generator ran on all cores in every plan.**
And the sixth run ended before its first stage, when the script asked about a thread that had just ended. No run reported a wrong answer under load, but all were killed before the final audit.

## Every stage

A cell has thousands of writes a second, the p50 / p99 of a write in ms, and the stolen cores in brackets. A fixed run of additions took 26 to 31 µs in every stage.

| Threads | Plan | First pass | Second pass |
|---|---|---|---|
| As they are, on a crowded host | stock | 79: 172 / 1,174 (5.6) | 59: 14 / 29 (0.8) |
| | apart | 81: 69 / 155 (5.2) | 59: 15 / 26 (0.7) |
| | soft | 72: 64 / 277 (5.6) | 59: 13 / 26 (0.8) |
| | freeG | 65: 60 / 120 (5.8) | 59: 16 / 30 (0.8) |
| | idle | 62: 138 / 856 (4.6) | 59: 17 / 78 (0.8) |
| | nice | 60: 26 / 172 (3.5) | 59: 11 / 21 (0.3) |
| | softfreeG | 59: 25 / 99 (4.0) | 59: 11 / 20 (0.1) |
| | bg | 60: 17 / 35 (2.4) | 59: 11 / 17 (0.1) |
| One owner, on `to-store`; one shard | stock | 91: 30 / 99 (1.3) | 81: 27 / 94 (1.1) |
| | apart | 90: 31 / 64 (1.3) | 80: 31 / 64 (0.9) |
| | soft | 88: 39 / 138 (2.9) | 81: 24 / 82 (1.4) |
| | freeG | 90: 37 / 78 (1.6) | 81: 28 / 49 (1.4) |
| | idle | 86: 73 / 411 (1.3) | 80: 47 / 155 (2.0) |
| No `to-store`; owners on the serving loops | stock | 97: 132 / 889 (2.0) | 90: 35 / 107 (1.3) |
| | apart | 91: 39 / 90 (2.4) | 89: 27 / 64 (0.7) |
| | narrow | 90: 43 / 103 (1.6) | 90: 39 / 82 (0.1) |
| Three serving loops, one owner, one shard | stock | 100: 20 / 56 (0.0) | 101: 26 / 62 (0.2) |
| | apart | 100: 25 / 53 (0.2) | 100: 35 / 73 (0.4) |
| | soft | 101: 32 / 128 (0.2) | 98: 56 / 528 (0.6) |
| | deal | 100: 30 / 64 (0.3) | 90: 31 / 58 (1.4) |
| | freeG | 100: 33 / 78 (0.2) | 89: 31 / 64 (1.3) |
| Owners on the serving loops | stock | 100: 25 / 86 (0.3) | 100: 27 / 120 (0.1) |
| | **apart** | **100: 20 / 39 (0.1)** | **100: 23 / 41 (0.2)** |
| | soft | 99: 19 / 56 (0.1) | 100: 25 / 99 (0.1) |
| | narrow | 100: 37 / 69 (0.1) | 100: 39 / 82 (0.1) |

## What that suggests

- With four serving loops, cores apart cut the p99 by more than half in the one quiet cluster. With three they gained nothing, and fewer threads alone gave 56 and 62 ms. No stage at 100,000 held 25 ms.
- The division is sensitive to its size. Five cores in place of seven doubled the p99. A fixed share could therefore harm another workload, and we tried none.
- Removing `to-store` showed no gain. At 90,000 a write cost the servers 132 to 138 µs without it, and 126 to 130 in another cluster with it.
- The owners' threads took 0.2 cores in all, and waited 0.5 to 0.7. We have no quiet run of the unchanged threads, so what their removal gains is unknown. They exist for [storms](keeping-an-owner-busy.md), which we did not run.
- `SCHED_IDLE` is harmful for serving loops. For collectors, compilers and checkpoints alone it had the lowest p99 of both passes, but also less steal than most. It could starve a collector on a full machine.

## Wrong guesses

- We hoped that it would be enough to keep other threads off some cores, and let the relays run anywhere (soft). That would have needed no sizing. At 100,000 it was worse than apart in all four stages.
- We expected relays with cores of their own to stop waiting. In the best stages they still ran 4.9 cores and waited 4.2, against 3.8 and 4.1 before. It was the other threads' waiting that fell, from 5 cores to 2.6.

## Later rounds

[The second patch](cores-for-relays-by-the-second.patch) mends the script, and has all these plans. Each cluster tried each plan three times in turn, for 2.4 s. A cell has the middle p50, and the three p99s in ms.
The machine had 32 EPYC cores and ran nothing else. **No stage was on a fast host:** the fixed run of additions took 25 to 30 µs.

| Plan | Servers | Store | Generator | Compilers and collectors |
|---|---|---|---|---|
| node | 4 cores each | 2 cores each | 9 | with their node |
| nodeB | 4 each | 2 each | 9 | anywhere |
| **nodeT** | 4 each | 6 together | 9 | anywhere |
| nodeS | 4 each | 15, with the generator | | anywhere |
| loopsG | each serving loop has one, and the relays run anywhere | anywhere | the other 15 | anywhere |

With *bs* the relays have slices of 0.1 ms, and the rest are `SCHED_BATCH`. With *ls* the rest have slices of 0.5 ms.

| At 100,000 | Cluster 1 | Cluster 2, in one session of the kernel | Cluster 3 |
|---|---|---|---|
| stock | 17: 956 / 41 / 29 | 13: 47 / 25 / 20 | 13: 29 / 28 / 20 |
| apart | 17: 222 / 32 / 32 | 13: 26 / 21 / 23 | 14: 41 / 24 / 24 |
| freeG | 25: 58 / 49 / 43 | | |
| node | **12: 155 / 21 / 21** | | |
| Only slices of 0.5 ms for serving loops and the generator | | 12: 49 / 20 / 20 | |
| Slices of 10 ms for serving loops | | 26: 28 / 99 / 138 | |
| apart, with a beat of 1 ms | | | 18: 41 / 47 / 73 |
| apart, with a beat of 3 ms | | | 14: 21 / 29 / 43 |

The first pass was always the worst, since the compilers still took a core. So the next clusters ran for 30 s first.

| At 120,000 | Up to 1.6 cores stolen | Up to 0.3 | None; one owner; one session | None; one owner and one shard |
|---|---|---|---|---|
| stock | 62: 654 / 856 / 231 | 29: 377 / 155 / 47 | 33: 90 / 69 / 47 | 17: 66 / 25 / 82 |
| Only bs | 78: 856 / 554 / 138 | | 23: 73 / 155 / 78 | 15: 39 / 30 / 86 |
| Only ls | 53: 495 / 654 / 164 | | 19: 73 / 35 / 53 | |
| apart | | 20: 47 / 35 / 41 | | |
| node | 35: 94 / 124 / 69 | | | |
| nodeB | 33: 147 / 138 / 94 | 20: 56 / 41 / 41 | 16: 31 / 31 / 31 | 17: 62 / 26 / 39 |
| nodeB, bs | | 17: 35 / 37 / 53 | | 14: 41 / 28 / 41 |
| nodeB, ls | | 17: 37 / 66 / 37 | | |
| nodeB, and the generator anywhere | 37: 587 / 327 / 164 | | | |
| nodeT | **24: 86 / 78 / 58** | | | |
| nodeT, bs | | 33: 64 / 73 / 56 | 17: 58 / 32 / 32 | **13: 107 / 23 / 23** |
| nodeS, bs | | 43: 222 / 256 / 155 | 17: 58 / 45 / 29 | 13: 33 / 23 / 24 |
| loopsG, bs | 39: 132 / 62 / 107 | | 17: 49 / 35 / 31 | 16: 33 / 51 / 28 |

At 130,000 without steal, stock had 18: 512 / 41 / 39, and nodeT with bs had 16: 69 / 29 / 24. A beat of 3 ms then gave 16: 31 / 28 / 30, for 2 µs less. Loops that do not keep step gave 26: 28 / 69 / 66.
Two clusters were lost: one to 15 stolen cores, and one to the script.

**By themselves,** own cores took a write's CPU down by 3 to 6%, and the p99 by a third on a quiet host and by five sixths on a crowded one. Slices took a quarter off the relays' waiting and up to 3 ms off the p50. We saw no sure gain from them in the p99.

## Choice

- **`local up` deals the cores out as in nodeT, and `bench` keeps to the clients' share when its servers are on loopback.** The shares are fractions of the cores that a process may use, so nobody has to tell the generator. Cores apart for the relays gained no more, and need a size that fits the workload.
- **Every node gives its relays slices of 0.1 ms, and its serving loops 0.5.** That is all the division that a node on a machine of its own makes. `SCHED_BATCH` did as well, but would make a lone client wait behind any other process.
- **Loops are confined only while that helps** (`Confinement`): from 0.75 busy cores on, and not for a minute after their cores have been full for 3 s while the others idled, or while they waited twice as long as they ran. A second cluster on the machine, or a workload with other proportions, then costs 3 s a minute. Nothing is confined with a quota, or on fewer than 24 cores.
- Under a filter of system calls nothing is asked for, since some filters kill the caller.

The built form then ran a rising load, in one cluster each. These are the ranges of the p99 over spans of 3 s, with up to 2.4 cores stolen in both.

| Offered | Placed | Not placed |
|---|---|---|
| 100,000, in the first 30 s | 51 to 411 | 24 to 621 |
| 125,000 | 60 to 344 | 103 to 3,020 |
| 140,000 | 66 to 147, without steal | 445 to 1,107 |
| 150,000 | 147 to 654, without steal | 923 to 1,174 |

With the data in memory and up to 1.8 cores stolen, the placed cluster had 47 to 247 at 125,000. So the disk is not the main cause there. At 140,000 the three shares are 80 to 87% busy, and **only less CPU for a write can shorten those queues.**
One shard in place of two waited a quarter as long, but its cluster was no better, and a restart needs the second. It was not kept, and nor were fewer owners.

We also guessed wrongly that the relays' place was what mattered. Most of the gain went when the generator could run anywhere. Its twelve threads wake every 0.5 ms, and probably take the cores of resting loops.
