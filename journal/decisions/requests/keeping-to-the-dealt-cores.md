# Keeping to the dealt cores, and a gentler pace for herds

2027-01-10 · current, but a process now [returns after 4 s](one-share-for-all-servers.md)

## Problem

[Ten minutes at 150,000 writes a second](../../measurements/ten-minutes-at-the-target-rate.md) had a p99 of 185 ms, on a full machine. We looked for defaults that would shorten that tail.

**We kept two small changes, and neither has a gain that is clear of the noise. The goal is still missed, and a write costs and allocates what it did.** The ten minutes were not run again.

New profiles on a Xeon agreed with [the last](waiting-for-memory.md). No line of the server's code took over 0.7% of its time, and no site made over 4.5% of its garbage. The kernel had 47% of a server, and 75% of the generator. So we left the request path alone.

## Method

[The patch](keeping-to-the-dealt-cores.patch), to 8f60db04, has every variant and the script. Run `lab/tail/lab.py lab/tail/1.txt` once for each line of that file, and likewise for `2.txt` and `3.txt`. The first set ran before the patch's changes to `Confinement` and `Workload`, so it needs `--threads 3`, and the third needs `RATE=135000`.

Each run is a fresh cluster under the full main job, on 32 EPYC cores that ran nothing else. Each set had a machine of its own. After a ramp of 16 to 20 s, every *factor* is turned on or off at random for stages of 2 s, and the second of those seconds counts. Least squares gives each factor's effect by itself, with terms for the cluster, its age and the steal, and with latencies capped at 400 ms.
While over 30,000 requests are in flight the script lowers the rate, and leaves those seconds out. **So these figures are kinder than a plain run's,** and a p99 below is that of the median second. No run reported a wrong answer under load, but all were killed before the final audit.

## Servers did not keep to their cores

A process [leaves its share](cores-for-relays.md#choice) for a minute once that has been full for 3 s while other cores idled. In the first run three of the four servers were outside when the stages began, and two of them for over half a minute more.
We infer that they leave during the set-up or the cold start, when the generator is nearly idle. Any backlog of 3 s can do the same. Short benchmarks of the dealt cores have thus probably measured a mixture.

**A process now returns at once if the other cores are under 22% idle, and its loops would fit its share.** One that left because its loops waited twice as long as they ran still stays away for the minute, since somebody else may have its cores.

The old and the new rule took three turns at 135,000 a second.

| | Old | New |
|---|---|---|
| Servers outside their share, in every stage | 4 / 2 / 3 | 1 / 1 / 0 |
| Write p50, ms | 141 / 48 / 36 | 83 / 48 / 27 |
| Write p99, ms | 500 / 385 / 104 | 388 / 217 / 89 |
| Seconds left out | 12 / 8 / 4 | 9 / 5 / 0 |
| Stolen cores | 1.9 / 0.8 / 0.2 | 1.2 / 0.1 / 0.0 |

The host grew quieter throughout, which favoured the new rule in every pair, so **the latencies prove nothing.** The first row shows that the rule helps, but not always. We did not find out why one server stayed outside. Its loops may have waited too long behind the compilers, which counts as somebody else.

## The factors

A cell is the change in percent, with its standard error. The first two sets ran at 145,000 a second with threads placed by the script, and the third at 135,000 with the product's own placing. They had 110, 80 and 81 stages.

| Factor | Set | Write p50 | Write p99 | The generator's lag, p99 | Event p99 |
|---|---|---|---|---|---|
| **A herd moves by at least 12 watchers a pace, and not 24** | 2 | −15 ± 12 | −18 ± 12 | −40 ± 28 | +9 ± 10 |
| | 3 | −8 ± 7 | −9 ± 9 | −20 ± 13 | +11 ± 8 |
| By at least 6, in up to 24 paces | 1 | 0 ± 5 | −12 ± 9 | −20 ± 12 | **+69** ± 8 |
| Collectors, compilers and the generator's script under `SCHED_IDLE` | 1 | −8 | −14 | −9 | −6 |
| | 2 | −5 | −14 | −6 | −10 |
| The generator's beat is 1 ms | 1 | −5 | −14 | +1 | −9 |
| | 2 | −10 | −14 | −8 | −2 |
| The servers' beat is 3 ms | 1 | +9 | +7 | +5 | +8 |
| The servers' beat is 1.3 ms | 2 | −15 | −15 | −25 | −18 |
| | 3 | −4 | +7 | −11 | +2 |
| The generator has ten cores, and the store the last six of all 32 | 1 | −7 | −13 | −28 | −10 |
| Threads other than loops keep off the servers' cores | 1 | +1 | −2 | +28 | −5 |
| Each serving loop keeps to one core | 1 | +3 | −3 | +15 | +4 |
| The servers' relays run anywhere | 1 | +11 | +19 | +51 | +3 |
| They have two cores of their own, and the generator eight | 2 | +19 | +18 | +59 | +3 |

The errors are the same for all rows of a set. No factor moved any role's CPU by over 3%.

**We kept the pace of 12.** The main job's herds have about 200 watchers for each loop. At 24 every 2 ms, sixteen loops send 192,000 events a second, and with their renewals that asks for some 15 cores by our estimate, where four are idle.
All three trials lowered the p99 and the lag, though each only by one or one and a half errors. The longest wait [stays 40 ms](../watches/pacing-herds.md), and a loop that is not crowded does not pace at all. A pace of 6 costs the events too much.

Two more factors gained in both of their trials, and were not kept. A thread cannot leave `SCHED_IDLE` again without a privilege, and beside a busy stranger a collector could starve. The generator's longer beat would add to every latency that it reports at lower rates.

## Whole clusters

Each row is **one cluster** at 145,000 a second, in the order in which they ran. The factors above were switched within all but those marked *placed*, which had the product's own placing.

| Set 1 | p50 / p99, ms | Lag | Servers' µs | Generator's µs | Stolen | Left out, s |
|---|---|---|---|---|---|---|
| As it was, placed | 52 / 163 | 17 | 102 | 53 | 0.13 | 6 |
| As it was | 37 / 93 | 11 | 101 | 52 | 0.02 | 0 |
| The parallel collector in the generator | 29 / 60 | 6 | 102 | 51 | 0.03 | 1 |
| Eight threads in the generator, servers' heaps of 5 GB, and no proactive collections | 26 / 52 | 3 | 99 | 48 | 0.01 | 0 |
| G1 in the servers, and the parallel collector in the generator | **18 / 34** | 3 | **92** | 49 | 0.01 | 0 |
| Each process of the generator uses one server | 23 / 43 | 4 | 98 | 49 | 0.01 | 1 |

| Set 2, all with eight threads in the generator | p50 / p99, ms | Lag | Servers' µs | Generator's µs | Stolen | Left out, s |
|---|---|---|---|---|---|---|
| No other change | 235 / 762 | 97 | 99 | 54 | 2.99 | 22 |
| The new rule, placed | 161 / 619 | 148 | 103 | 54 | 0.54 | 16 |
| Less inlining in the servers | 75 / 221 | 58 | 107 | 53 | 0.05 | 8 |
| Servers' heaps of 4 GB | 31 / 80 | 5 | 104 | 51 | 0.01 | 0 |
| G1 in the servers | **26 / 63** | 5 | 99 | 51 | 0.05 | 4 |
| No other change | 69 / 195 | 76 | 109 | 54 | 0.04 | 7 |

- **G1 was the best on both machines, and saved the servers about a tenth.** It had `-XX:+UseG1GC -Xms4g -Xmn3g -XX:+AlwaysPreTouch -XX:ParallelGCThreads=8 -XX:MaxTenuringThreshold=1`. Each server paused about every 9 s, for a median of 18 to 23 ms and at most 98.
  The median second hides most of those pauses, and by arithmetic they would put a long run's p99 over 25 ms at rates where ZGC is under it. The start's cache and the sizing of the heap are also made for ZGC. So the default stays. **It is the first thing to try for ten minutes.**
- **A larger heap** cut ZGC's minor collections from about 50 to 15 in a run, and both such clusters did better than the unchanged ones. It takes twice the memory, all touched before a server serves, so it needs more than two runs.
- **Eight threads in the generator** stopped waiting for cores: 0.2 cores' worth, against 2.6. But on the slower machine they were 94% busy, and their lag reached 300 ms. So the generator keeps its twelve. Five processes of two threads were not tried.
- **One server for each of the generator's processes** saved about 3 µs at each end, perhaps because fewer cores then share each epoll set's lock. Releasing locks had 5.5% of the machine in one profile. Real clients are not sorted like that, so it stays an option.

## Wrong guesses

- After the first set we took eight threads for a sure gain, and had built it. The second machine was only some 5% slower.
- We hoped to put both ends of a connection on cores that share a cache. A cache line took 470 ns from core 0 to 28 of the other 31 and back, and about 100 to three whose numbers follow no pattern. A guest cannot deal out by caches or by hardware threads here, since it is told of neither.
- We expected the servers' relays to be better off away from the serving loops. They only held up the generator.
