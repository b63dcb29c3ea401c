# A crowd's sends give way

2027-01-10 · current

## Problem

A serving loop ends its turn with its sends, which take [nearly half of its time](../../measurements/the-main-jobs-cpu-and-its-queues.md). At 125,000 writes a second one turn's took 1.8 ms.
The store's answers waited behind them, for 2.3 ms on average. A write waits for two such answers, and for only one send.

## Options

A switch changed at random every 2 s in a running cluster. [That entry](../../measurements/the-main-jobs-cpu-and-its-queues.md) has the instrument, and its patch has the last option. A cell is the change in percent, with its standard error. Each row is one cluster.

| Option | Load | Write p50 | Write p99 | Event p99 | The servers' CPU |
|---|---|---|---|---|---|
| Give way after each 0.4 ms, as often as tasks wait | A quarter of the job, with loops 74% busy | −6 ± 2 | −8 ± 9 | −7 ± 8 | +0.6 ± 1.2 |
| After each 0.3 ms | The same, 89% busy | −5 ± 6 | +11 ± 11 | −14 ± 8 | +0.3 ± 0.7 |
| **After each 32 sends, and no send twice** | The same, 83% busy | −3 ± 8 | −17 ± 11 | −19 ± 10 | −0.2 ± 1.0 |
| **That** | **The full job at 118,000** | **−7 ± 3** | **−11 ± 5** | **−17 ± 7** | **0.0 ± 0.3** |
| Send a loop's calls to the store without waiting for the other loops | A quarter, 89% busy | +7 ± 6 | +22 ± 11 | −6 ± 8 | +0.4 ± 0.7 |

## Choice

After each 32 sends, a loop that keeps the longest beat runs the tasks that wait, and hands their calls to the store. The sends that it has put off then go first, and do not give way again. Without that rule a full loop could put replies off until its buffer was half full.

A loop with a few clients, or with clients that ask again at once, keeps no such beat and is unchanged. Nor does any turn of under 48 sends give way. We did not time those workloads again. `SendBufferTest` has both kinds of loop.

The change was timed by the switch, in 105 stages of the full job, and not in whole runs beside the commit before. Such runs differ by more than it gains.
