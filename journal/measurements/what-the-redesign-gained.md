# What the redesign gained

2027-01-08 · current

## Problem

Eight models rewrote the request path and the store's insides side by side, in two hours. Most parts were counted but not timed alone, since one quiet machine could not serve them all. This entry times the whole, and records the checks that are in no other.

## The main job

`cb78f24f` and `5e94e38b` took turns on 32 quiet cores of an AMD EPYC, with the newer generator. No answer was wrong. The searches began at 44,324 and at 83,580.

| | `cb78f24f` | `5e94e38b` | Aim |
|---|---|---|---|
| Highest rate at a p99 of 25 ms | 44,324, 53,876, 53,876 | 75,810, 65,487, 72,200 | 3 times |
| Idle cores there | 8 | 13 to 14 | |
| At 44,324 or 46,540: servers' µs for a write | 251 to 266 | 119 to 120 | half |
| The store's µs | 150 to 160 | 78 to 79 | a third |
| Servers' kB | 42 to 44 | 16 to 17 | 4 |
| Write p50, ms | 9.4 to 13.1 | 13.6 to 15.7 | |

The newer one's last four rows are of four steps in two runs. **The CPU has halved, but the rate is only 1.34 times the old one.** Part of the saving was bought with [waits](../decisions/requests/a-longer-beat.md), and now the median leaves the p99 no room.
An earlier commit carried 101,000 to 109,000 at the most, with a p99 of seconds.

These were timed alone: [the flat connection](../decisions/requests/a-flat-connection.md), [huge pages](../decisions/requests/huge-pages-for-the-heap.md), [one sync](../decisions/store/one-sync-for-a-commit.md) and [paced rounds](../decisions/store/rounds-by-the-load.md). The lease, the scheduler, reads, writes, watches and the store's pages were not.

## Other workloads

[The guide](../../docs/performance.md#other-workloads) has the command. The host took more from the old version's runs, which waited 65, 29 and 10 s for it, against 3, 15 and 2. That flatters the ratios.

| | `cb78f24f` | `40f667a8` | Ratio of medians |
|---|---|---|---|
| Sets at Zipf 0.99, thousands a second | 277, 318, 314 | 430, 395, 411 | 1.31 |
| Their p99, ms | 55, 48, 44 | 38, 57, 59 | 1.19 |
| Sequential creates, thousands a second | 70, 71, 78 | 86, 82, 86 | 1.21 |
| Pipelined writes, thousands a second | 232, 213, 240 | 337, 309, 329 | 1.42 |
| The last of 20,000 watchers, ms | 124, 103, 88 | 74, 71, 65 | 0.68 |
| A bystander's write p99 meanwhile, ms | 29, 27, 31 | 36, 35, 34 | **1.19, worse in every run** |
| A lone write, ms | 2.6, 2.7, 2.3 | 1.2, 1.4, 1.4 | 0.54 |

## The code

It was to shrink, and grew. The packages that serve requests went from 19,946 lines to about 21,750, and the store from 19,703 to 21,780.

## Checks

| Check | Result |
|---|---|
| Every test, at `40f667a8`, on a crowded machine | 4,005 passed. |
| The tests on FoundationDB 7.3.79, at `5e94e38b` and just after | All 13 classes passed, with faults and an upgrade. Our limit of time cut off the contract's, which then passed alone. None of them tests the archive. |
| The 56 old reproductions, eight at a time, with two to three times more work than cores | 55 passed. In the other, 1,802 of a lost rack's 60,000 ephemerals were there after T + 5 s, on slow disks. |
| That one again, alone on a quiet machine | The last was seen at T + 2.0 s, and with `cb78f24f` at T + 2.4. So we put the miss down to the overload, and changed nothing. |

Others who had not written the code tried [the servers](../experiments/breaking-the-new-servers.md), [the store](../experiments/breaking-the-new-store.md) and [the archive](../experiments/breaking-the-archive.md).

## Wrong guesses

We took the rate to follow the CPU, and two of us each spent a few milliseconds of delay to save some, without adding them up. Nobody timed the whole until the end.
