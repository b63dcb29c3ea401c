# Ten minutes at the target rate, and faults at 70% of it

2027-01-10 · current

**The question.** What did the third round of changes do for the main job? They were [reused checkpoint files and a steadier single sync](../decisions/store/what-the-disk-is-asked-for.md), [less waiting for memory](../decisions/requests/waiting-for-memory.md), and [the paths for a few clients](../decisions/requests/a-few-clients-that-wait.md), which were to cost it nothing.

**One machine now carries 150,000 writes a second for ten minutes, with a p99 of 185 ms where the goal is 25.** The changes made it no slower. Their gain is small, and not clear of the host's noise. All runs were on 32 EPYC cores that ran nothing else, and no answer was wrong.

## Beside the commit before

e2fa180b and 2f471079 took three turns each, for ten seconds at each rate. The host stole up to 2.0 and 0.7 cores in the old code's first two runs, and under 0.1 in all others. So only the third pair is fair. One stage of the 36 counted as quiet, since the cores' slowdown was about 1.3.

    bin/measure signalbox --checkout SIDE --rates 76000,100000,112005,125000,137000,150000

| Offered | Write p99 before, ms | After | Write p50 before | After |
|---|---|---|---|---|
| 76,000 | 22 / 21 / 19 | 19 / 16 / 15 | 11 / 11 / 10 | 10 / 9 / 9 |
| 100,000 | 52 / 47 / 36 | 173 / 23 / 22 | 18 / 17 / 13 | 20 / 11 / 11 |
| 112,005 | 95 / 65 / 29 | 33 / 31 / 26 | 28 / 20 / 13 | 13 / 13 / 12 |
| 125,000 | 97 / 95 / 46 | 35 / 37 / 38 | 33 / 26 / 18 | 16 / 15 / 15 |
| 137,000 | 2,310 / 481 / 774 | 130 / 868 / 295 | 232 / 87 / 32 | 27 / 48 / 26 |
| 150,000 | 1,393 / 545 / 80 | 103 / 167 / 54 | 224 / 118 / 30 | 27 / 40 / 22 |

At 100,000 a write took the servers 122 / 120 / 120 µs before and 118 / 109 / 110 after, and the store 47 / 45 / 45 and 43 / 42 / 42. At 150,000 the servers took 97 to 102 on both sides.

**137,000 had a worse p99 than 150,000 in five of the six runs.** It is about the same ten seconds of each cluster's life, so something periodic may fall there, such as the host's flush or a long collection. We did not trace it.

## Ten minutes

eb7dcd04 ran once, after a ramp of 40 s, with 0.02 cores stolen and a slowdown of 1.33. It acknowledged 149,916 writes and 266,904 reads a second.

| Write p50 | Write p99 | Read p99 | Event p99 | The generator's own lag, p99 | Idle cores |
|---|---|---|---|---|---|
| 29.7 ms | **185** | 132 | 234 | 27 | 4.2 |

No second had a write p99 of 25 ms or less. 164 had at most 50, the median second had 62, and the worst 631. A write took the servers 97 µs, the store 33 and the generator 51, which is 27 cores. **The machine is full,** and the generator's lag alone is past the goal. About half of the servers' and the generator's time is the kernel's, with one TCP call for each frame.

**8f60db04 then ran once for ten minutes at 100,000, and missed 25 ms there too.** The host stole 1.94 cores. The write p50 was 13.8 ms, the write p99 **4,555** and the read p99 3,572.
281 of the 600 seconds were within 25 ms. In minutes 1 to 3 some writes failed or were never sent. The last four minutes had no second over 62 ms.

## Faults

eb7dcd04 ran twice at 105,000 writes a second. That is 70% of 150,000, which we gave as the peak. The usual p99 was 108 ms in the first run, when the host stole 1.4 cores, and 42 in the second. *Back* means under twice that, so the first run's times are flattered. No session expired.

    bin/measure signalbox --from 105000 --fleet '--peak 150000 --ramp-seconds 20 --seconds 8' 'faults freeze-leader kill-leader kill-store kill-server'

| | First run | Second | Goal |
|---|---|---|---|
| The leader is frozen: back after, s | 1.9 | **2.9** | 2 |
| The leader is killed | 0 | 0.9 | |
| It serves, from its first line in the log | **17.6** | **16.5** | 5 |
| All store nodes are killed: two serve, likewise | **12.2** | **13.2** | 5 |
| Back after their start | **40** | **35** | 15 |
| Connections lost | 87,943 | 98,459 | |
| A server is killed: back after | **2.9** | **2.9** | 2 |

A restart is no quicker than 0.5's, which ran at 68,000 a second. A node has about two cores of this machine, and [needs some 30 s of CPU](../decisions/store/writing-less-and-returning-sooner.md). The whole store then passes the 12 s after which every client reconnects. The rebalance after a server's return had 16 and 17 bad seconds. A lost rack was not run.
