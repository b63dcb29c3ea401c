# The main job's CPU, and its queues

2027-01-10 · current

**The question.** On one machine [the p99 follows every percent of CPU](where-the-time-goes-on-one-machine.md). Is there a large item to strike?

**We found none, and a write costs what it did.** [One change of order](../decisions/requests/sends-give-way.md) takes a tenth off the p99. The goals at 125,000 and 150,000 writes a second are missed.

[The patch](the-main-jobs-cpu-and-its-queues.patch), to 67ac8bd3, has the instruments and the switches. `lab/flip.py '*c1*i1' --rates 118000 --fleet '--seconds 210'` flips two at random every 2 s, and fits the differences between neighbouring stages.
The full job ran on 32 cores of a Zen 3 that ran nothing else, on a fresh virtual machine each time. A quarter of it, with one server and one store node, ran on eight cores of a crowded Zen 5. No run gave a wrong answer.

## The table

This is the final code with the instruments. The first two columns are one cluster, for a minute each. The third is another cluster's last 28 s, of 56, in which the script placed the threads.

| µs for a write, and in brackets the cores' worth that waited for a core | 125,000 | 150,000 | 125,000, second cluster |
|---|---|---|---|
| 16 serving loops | 96.5 (2.2) | 87.3 (2.4) | 86.2 (1.9) |
| The servers' clients of the store, and owners | 10.8 (1.4) | 8.6 (1.4) | 11.2 (1.3) |
| The store's main threads | 12.7 (0.9) | 9.7 (1.1) | 13.2 (0.6) |
| Its shards | 19.6 (1.3) | 18.2 (1.8) | 17.0 (1.0) |
| Its syncs | 2.8 (0.7) | 2.0 (0.7) | 2.9 (0.6) |
| The generator's loops | 55.5 (2.5) | 54.4 (3.5) | 50.2 (2.0) |
| Collectors, compilers and the store's other threads | 6.4 | 10.4 | 5.8 |
| **All, where the floor is 113** | **204** | **191** | **187** |
| Idle cores; stolen | 5.3; 0.1 | 1.8; 0.5 | 7.6; 0.0 |

| ms | 125,000 | 150,000 | Second cluster | A quarter, on Zen 5 |
|---|---|---|---|---|
| A call, until it leaves for the store | 1.9 | 4.3 | 1.1 | 0.6 |
| A write's read, from then until it is answered | 5.2 | 15.5 | 2.6 | 0.6 |
| Applying a batch, with its wait for the shards | 3.4 | 11.1 | 1.9 | 0.3 |
| A commit, until its outcome comes | 10.3 | 28.4 | 6.0 | 3.2 |
| Each answer, until its loop takes it | 1.6 | 6.4 | 1.0 | 0.8 |
| **The client's write p50** | **29** | **181** | **17** | **8** |
| The p99 of the median second | 73 | 1,286 | 34 | 16 |
| **The p99 of the whole run** | **121** | **2,146** | **49** | **17** |

The first five rows are means, and the last column is of the code before. Both rates were carried, and no write went unsent. At 150,000, 0.26% of the writes were refused, against 0.06% at 125,000. We take those for conditional sets that lost while they waited.

**The slowest writes are no special kind.** Sets, multis, creates and deletes have about the same share of the slowest 1.5% as of all. At 125,000, 0.6% of the writes are aborted and 1.6% forwarded. The slow ones met a moment at which every stage was slow.

## What stands in the way

- **25 ms at 125,000.** A cluster that needed 187 µs had a median second of 34 ms, and one that needed 204 had 73. At 118,000 it was 27, and the whole run's p99 49. The loops run or wait for a core for 80 to 90% of their time, and the store's shards all apply at the same moment on six cores.
  Ten minutes allow six slow seconds. The 210 s at 118,000, with the switches below flipping, had fourteen with a p99 of over 60 ms.
- **150,000.** The machine is full: 1.8 cores are idle, and the backlog reached 3 s within a minute. The generator gives up on a request at 5 s, so a host that is a few percent slower for a while leaves writes unsent.
- **Events' p99** trails by 30 to 65 ms, since [a herd is told over up to 40 ms](../decisions/watches/pacing-herds.md), on purpose.

## The ledger

In the quarter, the server takes 87 µs under the profiler. The kernel has 41 of those for clients' sockets, and no part of our own code has over 7.4. No method of ours has over 0.6% of the samples. `perf` divides the sockets like this:

| µs for a write | Server | Generator |
|---|---|---|
| Sending | 14.3 | 10.5 |
| Loopback's delivery to the peer, within that call | 17.8 | 10.0 |
| Receiving | 2.7 | 3.3 |
| Waiting for sockets | 1.6 | 1.8 |
| Its own code | 28.5 | 9.2 |

The kernel's profile is flat too. Its largest items, at both ends together, are telling epoll (4.8 µs), finding the peer's socket (3.3), finding the file (3.2) and arming TCP's timers (2.8). Each is a first touch of memory that another core had, or none.
There is one call for each frame already, and a session seldom has two frames in a turn.

## What was not kept

The first rows are from one cluster of the full job at 118,000, in 105 stages. A cell is the change in percent. The standard errors are 3 for the p50, 5 for the p99 and 0.5 for CPU.

| Switch | Write p50 | Write p99 | CPU |
|---|---|---|---|
| `i1`: a shard answers lookups between two windows of a batch that it is applying | −6 | −6 | The store's +1.5 |
| `shAny`: shards may run on any core | −4 | −1 | The store's +2.7 |
| `e1`: the main thread never works for a shard | −2 | −5 | The store's +3.5 |
| `T8`: the store has eight cores, and the servers fifteen | +1 | +7 | The store's +1.4 |
| `g1`: the generator's beat is 1 ms | +4 | 0 | The generator's −5, but nothing in a run in which it was nearly full |

**The first is the next thing to try.** It reads an older version while a newer is half applied, which nothing else does, and the simulator would never get there. That needs tests of its own, also for key watches, and we had no time for them.

| Other option | Result |
|---|---|
| [Reno on loopback](the-main-jobs-cpu-and-its-queues-reno.patch), in place of the machine's BBR | [The program in C](the-main-jobs-cpu-and-its-queues-floor.patch) took 25.2 µs for an exchange in place of 26.2, in 16 runs each that ranged from 21 to 30. The full job took 2 µs less at each end, in 24 s. Two longer runs of the quarter showed 0 to 2%. That is too little to be sure of. |
| io_uring, for sends or also for receives | In C, 22.0 and 22.4 µs beside 20.2. |
| A client that acknowledges at once, and so arms no timer | In C, 22.4 and 22.6 beside 25.1 and 20.5. |
| Both ends on one core | In C, 20.2 and 22.7 beside the same. |
| Reserving a socket's memory | This kernel refused the option. |
| Loops that spin in place of resting | At 125,000 the median second's p99 was 113 ms beside 74. |
| The parallel collector in the generator, and 6 GB for a server | One run of the quarter showed no gain. The generator paused for 25 to 32 ms every 22 s. |

## Wrong guesses

- That the slowest 1% were second attempts, since their reading and committing both take twice as long. Too few writes are tried again.
- That BBR was worth a tenth of the kernel's time. The first two runs in C said so.
- That the processes had left their shares of the cores in the slow cluster. In the second they all kept to them throughout, but we did not look in the first.
