# Finding the rate that holds

2027-01-08 · current

## Problem

The coming work on speed is judged by one ratio: the highest rate of the main job that holds a write and read p99 of 25 ms, against that of `cb78f24f`.
We had that rate only in steps of 25,000, from a lighter driver. `bin/measure` stepped through a list, gave CPU only in cores, and said nothing of allocation.

## Options

| For | Option | Remark |
|---|---|---|
| The steps | A fresh cluster for each | Starting and loading take 40 s, and warming 20, for 10 s of figures. Not built. |
| | **One cluster, with a drain after each step, and a rate that has held after each miss** | Chosen. A whole search took 132 to 248 s. |
| The rates | Halving between any two numbers | No two runs would share a rate. |
| | **A ladder of rungs 5% apart** | Chosen. Any two searches from one first rate can be compared at equal rates. |
| A miss | Believe the first | The first run below would have ended at 28,571, for one step in which the host took two cores. |
| | **The rung above the result must miss twice** | Chosen. It favours the service, and both sides alike: two of the three results below held only at their second try. |
| Bytes | The nodes' own metrics | They move only when a collection ends, and ZooKeeper lacks them. |
| | `jcmd Thread.print -e` | It rounds to whole gigabytes. |
| | **The JVM's count, through a local management agent** | Chosen. It needs nothing of the code that is measured. |

A step ends as soon as more requests are late than its whole length would allow. So a hopeless rate builds three seconds of backlog, and not twelve.

## What `cb78f24f` holds

Three store nodes with default settings, on a machine of 32 cores with nothing else on it. The arrangements took turns. No run gave a wrong answer.
Each step is its rate in thousands and its write p99 in ms. Reads were always quicker.

| Servers | Steps, in order | Highest | Wait for the host, core-seconds |
|---|---|---|---|
| 4 | 30.0: 26, 24.7: 21, 27.2: 23, 28.6: 19, 30.0: 22, 36.5: 24, 53.9: 70, 44.3: 31, 40.2: 21, 42.2: 20, 44.3: 24, 48.9: 26, 46.5: 29, 46.5: 41 | **44,324** | 133 |
| 6 | 30.0: 24, 36.5: 25, 53.9: 326, 44.3: 47, 40.2: 39, 38.3: 40, 38.3: 29 | 36,465 | 52 |
| 4 | 30.0: 16, 36.5: 17, 53.9: 42, 44.3: 38, 40.2: 24, 42.2: 22, 44.3: 27 | **42,213** | 8 |
| 6 | 30.0: 19, 36.5: 22, 53.9: 47, 44.3: 53, 40.2: 32, 38.3: 22, 40.2: 30 | 38,288 | 6 |
| 4 | 30.0: 15, 36.5: 15, 53.9: 30, 44.3: 23, 48.9: 29, 46.5: 28, 46.5: 23, 48.9: 23, 51.3: 26, 51.3: 24, 53.9: 35 | **51,310** | 6 |

**So its rate is 44,300, with four servers, and three times that is 133,000.** At 44,324 a write took the servers 254 to 277 µs and 42 to 44 kB, and the store 137 to 156 µs and 26 to 28 kB.
Fewer than four servers cannot hold the sessions. We did not try five or eight, and had no time for a third run of six.

A search resolves 5%, but the three runs span 22%. The p99 rises slowly, from about 20 ms at 40,000 to about 27 at 48,000, and two tries of one rate differ by 2 to 13 ms. So take turns, and trust no single search.
The servers' CPU for a write at a fixed rate is far steadier: 289, 291 and 293 µs at 36,465. Judge a small change by that.

## The ledger

`--ledger` divides those totals by a profile. A sample goes to the innermost frame that a pattern names, so helpers such as `Keyspace` are charged to their callers, and the table has only two dozen lines.
The profile is cut by each stage's times. So the profiler starts before the load, and its start is in no measured second.

## The plots are gone

`bench plot` and `bench report` were a thousand lines of drawing code that only [version 0.2's page](../../measurements/results-of-version-0.2.md) used. `bench summary` sets runs side by side as text, and `--output` still saves every second. Commit `cb78f24f` has the code.

## Wrong guesses

- After one run of each at fixed rates, on another host, six servers looked better than four: a p99 of 31 against 45 ms at 40,000. The host had crowded the run of four. That host was also slower, and neither held 30,000 on it.
- We expected the rate to be where the cores run out. Eight or nine of the 32 are idle there.
- We expected the preload to be the slow part. It takes 22 to 25 s, half of that for the 3 million nodes, and the audits and closing take 8 more.

## After the first day's changes

`cb78f24f` and `49fdef32` took turns, each with `bin/measure signalbox --from 44324`. The host spoiled the first three runs.

| In the order run | Highest rate | Seconds that its cores waited for the host |
|---|---|---|
| `cb78f24f` | none, down to 5,180 | 2,589 |
| `49fdef32` | 8,036 | 782 |
| `cb78f24f` | cut off after 420 s, while it tried 46,540 to 48,867 | 268 |
| `49fdef32` | 62,368 | 2 |
| `cb78f24f` | 38,289 | 3 |
| `49fdef32` | 65,487 | 3 |

That is about 1.4 times the 44,324 above, by two runs. It is more than [the CPU that was saved](../requests/first-cuts-in-the-request-path.md#what-each-gained) explains, and on another host
the two had the same p99 at 44,324. So it needs three clean runs of each before we believe the ratio. A search also warms the JVMs for longer the more steps it takes.
