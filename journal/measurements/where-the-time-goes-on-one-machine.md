# Where the time goes on one machine

2027-01-10 · current

**The question.** At 125,000 writes a second the main job leaves cores idle, and misses a p99 of 25 ms. What do its writes wait for?

**They wait for a core, at each of a dozen threads, while other cores idle.** No periodic job of ours matters, and nothing grows. On an EPYC that rate is at the knee, so the p99 follows every percent of CPU.

[The patch](where-the-time-goes-on-one-machine.patch), to 6e41e802, has the instruments. `lab/trial 125000 57 stock+w1,pool+w2` runs them. No run gave a wrong answer.

## The table

Both machines have 32 cores. The EPYC ran nothing else, and had 0.05 to 0.27 cores stolen. Its figures are of three clusters of 57 s, in which [plans for the cores](../decisions/requests/one-share-for-all-servers.md) took turns, and where they can be told apart they are of the unchanged plan.
The Xeon's are of one cluster of 78 s. Nothing was stolen there, but other work took 1.7 to 4.9 cores.

| Cores, by the threads' own clocks | EPYC: running | Waiting for a core | Xeon: computing | In the kernel, nearly all for sockets | Waiting for a core |
|---|---|---|---|---|---|
| 16 serving loops | 11.5, with the next | 2.5 | 3.4 | 4.5 | 3.3 |
| The servers' clients of the store | | 0.9 | 0.5 | 0.4 | 0.8 |
| The store's main threads and shards | 4.0, with the next | 1.4 | 2.8 | 0.6 | 2.0 |
| Its syncs | | 0.7 | | 0.3 | 0.8 |
| The generator | 6.4 | 1.7 | 1.3 | 3.3 | 1.2 |
| Compilers, collectors and all else | 1.9 | | 1.4 | | 1.3 |
| Idle | 7.5 | | 7.9 | | |

| A write within its server, on the EPYC, ms | The median one | The slowest 1%, without a backlog | With one |
|---|---|---|---|
| Behind its session's last request | 0.2 | 2 to 5 | 36 to 345 |
| For room (`admission`) | 0 | 0 | 369 to 610 |
| For a contended znode's owner | 0.1 | 5 to 9 | 2 to 11 |
| Reading | 4.9 to 7.6 | 10 to 21 | 20 to 41 |
| Committing | 7.3 to 10.5 | 13 to 24 | 33 to 46 |
| Outside the server: the client's p50, less those | about 4 | | |

The middle column is of the two better clusters, while all servers shared their cores. Over the whole runs the client's p50 was 17 to 22 ms, and its p99 55, 97 and 688.
**Of the median write's 17 ms, 0.19 are CPU and 0.9 are a sync.** The rest is waiting for a beat, for the other work of a batch, and for a core. The disk takes 330 MB a second.

**The limit.** A write takes 190 µs of the EPYC's CPU: 102 in the servers, 36 in the store and 52 in the generator. So 32 cores end at 168,000 a second, or at about 175,000 since a full machine is a little cheaper. On the Xeon it is 150 µs, and 210,000.
With one call for each frame [the floor](../../testing/bench/README.md#the-floor) takes 113 µs, which ends at 280,000. The least time for a write is two trips and one sync, or under 2 ms.

## Why the slowest were slowest

1. **A backlog that has outlasted its cause.** On the EPYC, 80 to 98% of the writes of over 25 ms came when over a tenth of those just before had been as slow. The cores are three quarters busy, and the rest is probably the second threads of busy cores.
   Code without speculation took 7% more CPU, and that raised the p50 from 17 to 27 ms. The worst seconds were the first, while the ramp's backlog and the compilers lasted.
2. **Any thread that stays on a core.** Outside a backlog, 1.8% of the best cluster's writes took over 25 ms while no compiler or collector ran, and 4 to 5% while one ran anywhere. It was 10% while their own server collected. In a cluster's second minute one runs for over half of the time.
   On the Xeon each second's p99 followed the other work: 21 to 33 ms while that took under two cores, and 35 to 50 at four. One server at a time was slow, for 0.1 to 0.2 s.
3. **Contended znodes,** which are a sixth of the slowest writes' time when there is no backlog.

## What comes round

| Suspect | How often | What it does |
|---|---|---|
| **The host's disk** | 30 to 36 s | For 1 to 4 s a write takes 0.4 to 3 ms in place of 0.2. We ask for no more bytes then, discard little or nothing, and bypass the guest's cache. At 100,000 it took five seconds' p99 from 16 ms to between 26 and 139, and in another run it did nothing. It is probably the host's own writeback, and we found no way to avoid it. |
| **The generator's collections** | 30 s, and its four processes start alike | For 0.3 s the mean write takes a third longer. |
| A server's collection | 4 to 5 s | For 0.15 s its mean write takes a tenth longer. |
| A store node's | 3 s | The same for everybody, for 0.05 to 0.15 s. |
| Compiling | All the first minute | A server discards compiled code every second or so, whenever a rare branch is first taken. A session's second collection, 27 s after its first, brings a burst. So does the first backlog of each depth, in the hottest methods. |
| Checkpoints | Always | They take 0.1 cores, evenly. |
| Sweeps, heartbeats and ticks | 50 to 500 ms | In the spectrum of the mean latency no line is over 4% of it. |

## What grows

**Nothing that we found.** A quarter of the job ran for eight minutes on the Xeon, with one server. Each kind of thread took the same CPU in the last minute as in the second, and no heap grew after its first two minutes.
But the server's loops went between 1.75 and 2.06 cores from minute to minute, and the generator's with them, between 1.29 and 1.51. So the host's cores change their speed by 15%, with nothing stolen. At 150,000 the EPYC has about that much to spare, which would explain why it falls behind in some runs only.
