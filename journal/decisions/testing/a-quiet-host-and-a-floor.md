# A quiet host, and a floor

2027-01-10 · current

## Problem

One cluster of 0.5, at 100,000 writes a second, had a p99 of 17 ms, then 117, and then 18 again. Nothing of ours had changed, and at most 0.2 cores were stolen. No gain of ours is that large, so none could be seen.
It was also too easy to call a bad run's host crowded afterwards.

## What is a quiet host

A model that studied the main job on two machines of 32 EPYC cores had these figures. The limits were fixed from them, before any run of 0.6 was judged.

| Figure | Good stages | Bad stages | Limit |
|---|---|---|---|
| Stolen cores, at 50,000 a second | Under 1: a p99 of 21 to 22 ms | 1 to 2: 24 to 38 ms. Over 6: 84 to 134 ms | One in 32 |
| A fixed run of additions | 15 µs, and 179 µs of CPU for a write | 22 µs, and 242 for a write | 1.25 times its best, about halfway |
| A sync of the store | 0.8 ms | 3.1 ms, and up to 11 | 2 ms, about halfway |

The last is the weakest: those were the store's own syncs, and the probe's are smaller. It is a median, because the probe's thread also waits for a core after each sync.

| Option | Why not |
|---|---|
| The steal alone | It was 0.2 at 117 ms. |
| A limit on the probe in µs | It would hold for one processor. |
| The thread's CPU clock for the probe | The kernel takes stolen time off it, and we feared one reading that is too low, which would become the best time. The least of three by the wall clock is as free of interrupts. |
| Judging by the worst second | Hardly any ten minutes would be quiet, and so every miss would be excused. |
| Leaving crowded stages out of the search | It would choose among results. They are only marked. |

**Does the probe see the neighbours, or us?** On a Xeon with no steal and most cores idle, its best was 21.7 µs and its mean 34 to 35. Three threads of ours that spun on the next cores left the mean at 34 to 35.
So that host was slow by 1.6 while `/proc/stat` showed nothing. We have not tried it with all 32 cores busy, nor on bare metal, where our own threads would share cores.

## The idle cores

`/proc/stat` had been seen to report up to five idle cores too many. With no steal and four cores busy we found no fault: in five samples it was within 0.4 of what all processes' own clocks left.
We infer that a core which the host is slow to wake is counted as both idle and stolen, but did not reproduce that. Both ways of counting can only be too high, so the figure is now the lesser.

## The floor

A rough server in C held 150,000 at 4 to 7 ms on a quiet host, and at 46 to 71 ms with three cores stolen. It shared its tree between processes, since each may open only 20,000 files.

| Option | Result |
|---|---|
| A port of that, on a mapped file with spin locks | Not built. It needs an allocator of its own, and it closed no session and gave events no zxid, so they were not timed. |
| Our servers over the fake store | That has all our logic, which is what the floor is to leave out. |
| Servers that only pass frames to one thread with the tree | At 30,000 a second that thread took 11.8 µs for a write, so it would have been full well below 150,000. We had guessed 4, and forgot what a miss of the cache costs in a virtual machine. A floor that fails by its own fault would excuse a miss. |
| **That, with four loops and one lock** | Each loop decodes, and fetches the nodes into its cache, before it takes the lock for a whole turn's requests. A profile had 2.3 µs for a write under the lock, which would be a third of the time at 150,000. |

One lock gives the order for nothing. The hop costs what any service with a store must pay. It runs on the generator's loops, so it does not move when the nodes' runtime does.

With 12,000 sessions at 20,000 a second, on four cores of that Xeon, a write took 2.6 ms and 10 at the p99. It cost the server 41 µs, the tree 15 and the generator 47, in one run of the version with one thread.
The final one has carried 38,000 a second on those cores, which it shared with the generator. It has not been run at the full size.

## Our own load is no neighbour

On a machine of its own the main job had a slowdown of 1.3 to 1.5 in every stage, since it fills both threads of many cores. So none counted as quiet. A crowded host had had 1.47.

| Option | Verdict |
|---|---|
| A higher limit, or one that only grows with the load | Those ranges overlap, so it would pass the crowded host too. |
| Fit each sample to the threads that were running | A full machine has no samples near zero. Not built. |
| **Also probe at rest,** for a quarter of a second before and after each rate of `fleet` | Chosen. The old limit holds for those samples. Only if they pass may the stage's slowdown be higher, by 0.5 times the share of the cores that the run used. |

A neighbour that comes and goes within a stage, steals nothing and slows the cores by less than that is still missed. Stages that have no rest keep the old rule.
