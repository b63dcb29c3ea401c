# Where the time goes on one machine

2027-01-10 · current

**The question.** At 125,000 writes a second the main job leaves cores idle, and misses a p99 of 25 ms. What do its writes wait for?

8906c73a ran it at full size on 32 cores of a Xeon, for 78 s. Nothing was stolen, but other work took 1.7 to 4.9 cores. The figures are from each thread's own clocks, and from `perf`.

| Cores | Computing | In the kernel, nearly all for sockets | Waiting for a core |
|---|---|---|---|
| 16 serving loops | 3.4 | 4.5 | 3.3 |
| The servers' clients of the store, and owners | 0.7 | 0.5 | 1.3 |
| The store's main threads and shards | 2.8 | 0.6 | 2.0 |
| Its syncs and checkpoints | 0.4 | | 1.0 |
| The generator | 1.3 | 3.3 | 1.2 |
| Compilers and collectors | 0.7 | | 0.4 |
| Idle | 7.9 | | |

The write p50 was 15 ms and the p99 189. A write took 150 µs of CPU, so the machine would be full at 210,000. The disk took 330 MB a second, and a sync 0.55 ms.

**The slowest were slow for want of a core, beside idle ones.** Each second's p99 followed the other work: 21 to 33 ms while that took under two cores, and 35 to 50 ms at four. Each server keeps to four cores, and its four loops take their turns in step. So any thread that stays on one of those makes that server slow.
