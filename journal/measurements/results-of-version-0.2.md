# The results of version 0.2

2027-01-05 · replaced by [the present figures](../../docs/performance.md), though no later version has been measured on separate machines

On 128 cores, Signalbox 0.2 carries the 150,000 writes a second that it was built for, and about 200,000 at most. Five ZooKeeper servers saturate at about 15,000.
**It misses its goal for latency,** which is a p99 of 25 ms at that rate. The write p99 was 160 ms over five minutes, and 3.5 s over ten minutes on machines that were only just enough.

All figures are from virtual machines on shared hosts, whose speed changed twofold within two hours. So compare only runs that were made side by side. Each section names its commit.

## The main job

Signalbox was built for one workload, which the benchmark calls `fleet`. It has 60,000 sessions, 3 million znodes and 720,000 watches. Its writes are
sets, multis, conditional sets, locks and service registrations, and a few znodes get a large share of them. Each write comes with nearly two reads, and with 0.6 to 0.9 watch events.
The goal is 150,000 writes a second, with a p99 of 25 ms for writes and for reads, and of 100 ms from a write to its event.

The load is offered at a fixed rate, whether or not the service keeps up, and a request is timed from when it was due. Every answer is checked.
[benchmark.md](../../testing/bench/README.md) has the details.

## On separate machines

The cluster had six store nodes of 8 cores and twenty servers of 4, with default settings, three copies and fsync. Twenty more machines made the load.
This is commit `5b918c4`. Each figure is one run. No run of Signalbox gave a wrong answer or a stale read, and only one lost sessions, as told below.

    bin/signalbox bench fleet --connect $SERVERS --machines 20 --join $FIRST --threads 2 --fan-out 2 --strict --past-saturation \
      --rate 5000,20000,60000,100000,150000,200000,260000 --seconds 20 --warmup-seconds 15

### As the rate rises

Version 0.2 and version 0.1 ran on the same machines, 18 minutes apart. A bare round trip between two of them took 1 to 6 ms, with a median of 3.4 during the first and 3.2 during the second.
ZooKeeper 3.9.6 ran in the same half hour, on five more machines of 8 cores, with five to make its load. `failed` means that over 1% of the requests were refused, never answered or never sent.

![Writes acknowledged, and their latency, as the offered rate rises](plots/rates.svg)

| System | Writes offered a second | Acknowledged | Write median, ms | Write p99 | Read median | Read p99 | Write to event p99 |
|---|---|---|---|---|---|---|---|
| 0.2 | 5,000 | 5,007 | 14 | 33 | 10 | 25 | 35 |
| 0.2 | 20,000 | 19,939 | 18 | 41 | 11 | 31 | 38 |
| 0.2 | 60,000 | 60,059 | 21 | 46 | 11 | 34 | 44 |
| 0.2 | 100,000 | 100,003 | 28 | 69 | 14 | 50 | 68 |
| 0.2 | 150,000 | 150,195 | 42 | 207 | 21 | 136 | 218 |
| 0.2 | 200,000 | 196,273 | 119 | 6,029 | 66 | 4,653 | 5,669 |
| 0.2 | 260,000 | 208,146 | 3,391 | failed | 2,114 | failed | 15,139 |
| 0.1 | 5,000 | 4,982 | 27 | 45 | 20 | 37 | 44 |
| 0.1 | 20,000 | 20,010 | 31 | 58 | 18 | 41 | 55 |
| 0.1 | 60,000 | 60,086 | 38 | 82 | 20 | 56 | 82 |
| 0.1 | 100,000 | 99,928 | 46 | 107 | 24 | 73 | 106 |
| 0.1 | 150,000 | 149,710 | 65 | 212 | 36 | 153 | 215 |
| 0.1 | 200,000 | 197,374 | 252 | 6,947 | 146 | 5,341 | 6,324 |
| 0.1 | 260,000 | 190,683 | 5,439 | failed | 4,178 | failed | 14,877 |
| ZooKeeper | 5,000 | 4,994 | 10 | 39 | 2.5 | 16 | 39 |
| ZooKeeper | 10,000 | 9,827 | 20 | 2,277 | 3.2 | 2,032 | 1,401 |
| ZooKeeper | 15,000 | 13,371 | 2,277 | 23,331 | 8.5 | 22,282 | 22,020 |
| ZooKeeper | 20,000 | 15,481 | 6,324 | failed | 2,114 | failed | 28,180 |
| ZooKeeper | 30,000 | 14,351 | 18,874 | failed | 10,420 | failed | 28,967 |

Up to 150,000 writes a second, version 0.2 has a half to two thirds of 0.1's median. Up to 100,000 it has 56 to 72% of 0.1's write p99, but at 150,000 the two are level. It met the 25 ms at no rate.
A write crosses the network nine times in a row, so the round trip sets the floor. At 150,000 the servers on the busiest hosts were nearly full. They moved 1,381 clients to other servers, and 573 requests lost their connection.

ZooKeeper's reads are quicker because they are local. Some were stale, as it allows: 6 at the lowest rate, and 41,238 at 15,000.

### Ten minutes at 150,000

We began this run twice. Both times the servers were already warm.

| Machines | Length | Acknowledged a second | Write median, ms | Write p99 | Read median | Read p99 |
|---|---|---|---|---|---|---|
| Those above, with a round trip near 4 ms | 297 s, when their provider took eight of them away | about 150,000 | 43 | 160 | 23 | 116 |
| A new set, with a round trip of 4.5 to 9 ms | 600 s | 149,365 | 72 | **3,523** | 38 | 2,343 |

In the full run, the write p99 of a usual second was 190 to 340 ms in five of the minutes, and 0.6 to 1.6 s in three. In the last two the round trip rose to 8 and 9 ms, and the cluster no longer kept up. About one request in a thousand lost its connection.
The first run ended without its audit, and also had the 3 million znodes of the run before it in the store.

![The rate and the write p99 over ten minutes](plots/ten-minutes.svg)

Version 0.1 once had [a p99 of 77 ms over ten minutes](first-round-on-separate-machines.md#half-an-hour), on chosen machines with a round trip of 1.8 ms. We have no such run of 0.2.

### A store node and a server lost at the peak

The two runs of Signalbox followed the ten minutes, on the same machines, and the earlier runs' znodes were still in the store. Each victim was killed and stayed dead for the rest of its run.

| System and rate | The leader is killed | A server is killed | Sessions lost |
|---|---|---|---|
| Signalbox at 150,000 | A new one led within 0.3 s. But the cluster had a backlog of 10 s already, and **it did not recover** in the two minutes that were left. It acknowledged 116,000 writes a second. | It was lost in that backlog. | 7, of which 6 were given up by their clients |
| Signalbox at 100,000 | The rate dipped to half for a second. The write p99 went from 85 ms to about 2 s, and was back after 14 s. | Its requests failed. The p99 was under 200 ms again after 2 s. | None |
| ZooKeeper at 8,000 | No write was acknowledged for 10 s, and the p99 did not recover in the 90 s that were left. | A follower's requests failed, and the p99 was back after 18 s. | 699, given up by their clients |

At 100,000, the node killed in the run before was still copying its partitions, and a second backlog of 15 s came with no new fault. We did not trace that, nor the one session that a server expired at 150,000.
ZooKeeper lost its follower first, and its run ended without an audit, because 1,880 requests were never answered.

### Twice the machines, and half

These runs are older. They were made on busier hosts, and with [a limit on listings](../decisions/capacity/listing-limit.md) that has since been lifted, so they may understate the present code.

Commit `23e2815` ran on twelve store nodes and forty servers, which is 256 cores, with a round trip of 8 to 10 ms. Each rate lasted 15 s.

| Version | Writes offered a second | Acknowledged | Write median, ms | Write p99 | Read median | Read p99 | Write to event p99 |
|---|---|---|---|---|---|---|---|
| 0.2 | 100,000 | 100,088 | 51 | 113 | 18 | 78 | 122 |
| 0.2 | 150,000 | 149,725 | 57 | 143 | 23 | 111 | 153 |
| 0.2 | 240,000 | 239,091 | 116 | 3,834 | 75 | 2,834 | 3,850 |
| 0.2 | 300,000 | 260,745 | 991 | failed | 696 | 13,238 | 10,355 |
| 0.2 | 360,000 | 268,261 | 3,916 | failed | 3,310 | failed | 13,369 |

That was 1.5 to 1.8 times the peak of 128 cores in [the same hour](main-job-second-round.md). The goal was to reach 500,000, and it is missed.

On 64 cores, which is three store nodes and ten servers, `ae1a1bf` had a write p99 of 54 ms at 40,000 writes a second and 586 ms at 70,000. It acknowledged 104,872 at most.
So four times the machines gave 2.6 times the peak, where the goal was 3.2.

## On one machine

Three store nodes, four servers and the load generator shared one virtual machine with 32 cores. This is commit `daf2739`. The systems in each table took turns, and each cell has all three runs.
No run gave a wrong answer or expired a live session. [benchmark.md](../../testing/bench/README.md#workloads-that-hurt-at-scale) describes the workloads,
and [results/one-machine](results/one-machine/README.md) has the commands and every figure.

**On one machine, version 0.2 is no faster than 0.1 at the main job, and on a crowded host it is much slower.** The job had 1 million znodes here.
On a quiet host, which ZooKeeper did not get, 0.2 used a little more CPU than 0.1 and missed the p99 of 25 ms at 50,000 writes a second in every run.

| Workload | Figure | Signalbox 0.2 | Signalbox 0.1 |
|---|---|---|---|
| The main job at 25,000 writes a second | Write p99, ms | 15 / 15 / 11 | 14 / 11 / 10 |
| At 50,000 | Write p99, ms | 39 / 32 / 33 | 33 / 37 / 24 |
| 3,000 sessions with 20 ephemerals each die together | Last deletion after the timeout, s | 3.0 / 3.4 / 2.7 | 2.9 / 2.4 / 2.6 |
| The same | Other clients' write p99, ms | 128 / 148 / 131 | 184 / 142 / 128 |
| All of these | Wait for the host, core-seconds | 11 / 6 / 1 | 62 / 6 / 7 |

Those runs repeat the following ones, which fell on a crowded host. ZooKeeper had three servers, but five for the main job, because three cannot hold its sessions on this machine.

| Workload | Figure | Signalbox 0.2 | Signalbox 0.1 | ZooKeeper |
|---|---|---|---|---|
| The main job at 5,000 writes a second | Write p99, ms | | | 18,350 / 104 / 770 |
| At 25,000 | Write p99, ms | 89 / 50 / 39 | 39 / 42 / 22 | |
| At 50,000 | Write p99, ms | 3,605 / 1,352 / 1,630 | 995 / 428 / 168 | |
| At the highest rate offered | Thousands of writes a second | 51 / 58 / 56 | 54 / 57 / 61 | 3.1 / 7.0 / 7.5 |
| 3,000 sessions with 20 ephemerals each die together | Last deletion after the timeout, s | 4.1 / 4.1 / 4.1 | 3.8 / 3.7 / 3.6 | 3.8 / 3.6 / 3.3 |
| The same | Other clients' write p99, ms | 245 / 186 / 170 | 258 / 211 / 157 | 1,294 / 1,999 / 1,180 |
| All of these | Wait for the host, core-seconds | 515 / 286 / 216 | 383 / 405 / 96 | 798 / 181 / 258 |

The other workloads ran on a third host, which was mostly quiet. Four of the 18 runs waited over 13 core-seconds for it, and the longest wait, of 65, fell on the second run of 0.1 in the last six rows.

| Workload | Figure | Signalbox 0.2 | Signalbox 0.1 | ZooKeeper |
|---|---|---|---|---|
| 5,000 sessions create sequential znodes under one parent | Thousands of creates a second | 75 / 84 / 81 | 74 / 74 / 73 | 41 / 41 / 41 |
| Four sessions keep 1,000 requests in flight | Thousands of writes a second | 236 / 251 / 241 | 239 / 225 / 213 | 24 / 25 / 24 |
| 20,000 sessions watch one directory | Time to the last event, ms | 64 / 59 / 64 | 61 / 62 / 64 | 90 / 86 / 88 |
| The same | Other clients' write p99, ms | 23 / 22 / 23 | 30 / 27 / 28 | 118 / 114 / 117 |
| The store alone | Thousands of transactions a second | 489 / 501 / 468 | 618 / 629 / 579 | |
| 2,000 sessions set znodes, some of them hot, one at a time | Thousands of sets a second | 178 / 190 / 163 | 186 / 121 / 175 | 85 / 86 / 83 |
| The same, four at a time, beside conditional sets and multis | Thousands of sets a second | 330 / 427 / 404 | 369 / 346 / 304 | 91 / 89 / 89 |
| 16 sessions with 10,000 watches each reconnect | Time to catch up, ms | 119 / 116 / 114 | 371 / 420 / 399 | 42 / 39 / 39 |
| A lone client | Median read, ms | 0.42 / 0.42 / 0.47 | 0.43 / 0.41 / 0.56 | 0.32 / 0.35 / 0.38 |
| The same | Median read after a `sync`, ms | 0.42 / 0.40 / 0.41 | 0.39 / 0.46 / 0.49 | 0.36 / 0.31 / 0.40 |
| The same | Median write, ms | 2.3 / 2.3 / 2.6 | 1.4 / 1.4 / 1.8 | 0.83 / 0.88 / 0.90 |

Version 0.2 catches up three times sooner than 0.1 after a reconnect, and a herd of watchers delays other clients less. It is a little faster at sequential creates and pipelines, but uses more CPU for them.
It is worse in three more places. A lone client's write takes 0.9 ms longer, the store alone carries a fifth fewer transactions, and a lost rack's last ephemeral goes later.

ZooKeeper answers a lone client sooner than either version. It also catches up three times sooner than 0.2, because it writes nothing for a watch.
[The journal](cpu-of-a-write.md#the-last-run) has the causes, as far as we know them.

After a last change to listings, commit `5b918c4` [ran three of the workloads again](results/one-machine/final.md), on a crowded host where neither version met the p99 of 25 ms.
It was worse than 0.1 in every turn at 25,000 writes a second, at the herd's new listings and at a lost rack, whose last ephemeral went 0.9 to 1.6 s later, and a herd no longer clearly delayed other clients less.
It also waited longer for the host in every turn, so these runs cannot say how much of that is the code's doing.

| Workload | Figure | Signalbox 0.2 at `5b918c4` | Signalbox 0.1 |
|---|---|---|---|
| The main job at 25,000 writes a second | Write p99, ms | 166 / 157 / 293 | 73 / 76 / 252 |
| At 50,000 | Write p99, ms | 700 / 485 / over 1% failed | 2,671 / 142 / over 1% failed |
| 3,000 sessions with 20 ephemerals each die together | Last deletion after the timeout, s | 4.2 / 3.6 / 4.7 | 2.6 / 2.5 / 3.8 |
| The same | Other clients' write p99, ms | 399 / 309 / 360 | 108 / 169 / 553 |
| The same | Cores used by the servers | 11.9 / 10.8 / 14.3 | 7.5 / 6.5 / 9.9 |
| 20,000 sessions watch one directory | Time to the last event, ms | 80 / 81 / 91 | 68 / 74 / 93 |
| The same | Time to the last new listing, ms | 153 / 144 / 173 | 117 / 127 / 145 |
| The same | Other clients' write p99, ms | 61 / 47 / 61 | 28 / 55 / 67 |
| All of these | Wait for the host, core-seconds | 170 / 132 / 232 | 130 / 94 / 181 |

## Other measurements

These were made on earlier commits, so they are in the journal.

- [Many reads, a lost server, a rolling restart and a lost zone](main-job-second-round.md), and the same job on quieter hosts.
- [One slow, frozen or dead store node](../decisions/store/order-log.md#the-two-real-stores-side-by-side), and the store alone on 3, 6 and 12 nodes.
- [Growing, shrinking and losing a zone](../decisions/store/layout.md#what-was-measured) under load.
- [FoundationDB as the store](../decisions/store/foundationdb.md).
- Every run of version 0.1, [on one machine](first-round-on-one-machine.md) and [on separate machines](first-round-on-separate-machines.md). Those have a lone client's latency, memory, and half an hour at the full rate.

The runs' own output is kept in [results/](results). The plots were drawn from it by `bench plot`, which commit `cb78f24f` has.
