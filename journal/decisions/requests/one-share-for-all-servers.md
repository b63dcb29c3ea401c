# One share of the cores for all servers

2027-01-10 · current

## Problem

[The main job's slow writes wait for a core](../../measurements/where-the-time-goes-on-one-machine.md). `local up` gave each server four cores for four loops that keep step. So one compiler, collector or stranger on any of them slowed a quarter of all sessions, while eight cores idled.

## Options

A script moved the threads of a running cluster by another plan every 2 s, in random order. It is in [that entry's patch](../../measurements/where-the-time-goes-on-one-machine.patch). A cell is the write p99 of the median second, in ms, of 16 to 24 seconds. The rate was 125,000, and 140,000 in the last column.
The EPYC ran nothing else, and each of its columns is of three clusters. Each of the Xeon's is of one, beside other work. In the last two the cluster's sessions had the highest weight in the kernel.

| Plan | EPYC | EPYC, with code that takes 7% more | Xeon, beside 3 cores of other work | Beside 2 | Beside 6 |
|---|---|---|---|---|---|
| Four cores for each server | 51 | 69 | 28 | 51 | 173 |
| That, with all threads but the loops on the clients' share | 47 | 57 | 25 | | |
| Sixteen for all servers | 55 | 68 | 25 | 27 | 75 |
| **Both** | **37** | **51** | | | 78 |
| Both, and longer slices for the shards | | | | | 76 |
| Sixteen, those slices, and two of the clients' cores for the store | 43 | 53 | | | |
| Sixteen, and a beat and entries of 1 ms | 55 | 71 | | | |
| Four each, and that beat | | | | 47 | |
| Four each, and loops out of step | | | | 52 | |
| Four each, and relays on the clients' share | | | 23 | 36, with the other threads | |
| Four each, and compilers and collectors under `SCHED_IDLE` | | | 30 | | |
| Every thread anywhere | 109 | 160 | 25 | | |

One earlier cluster on the Xeon, with sixteen cores for all and no higher weight, had a backlog of seconds throughout. Three cores of other work lay within the servers' share, and we have no figure of the old plan beside it.

## Choice

- **The servers have one share.** By itself that gains nothing on a quiet machine, and up to half beside strangers.
- **Compilers and collectors keep to the clients' share** while their process keeps to its own. That gained in all four pairs on the EPYC, by 8 to 33%, and nothing beside six strangers. The generator's threads then wait for 2.5 cores in place of 2.1. [An earlier trial](keeping-to-the-dealt-cores.md) that only kept them off the servers' cores saw no gain.
- **Shards have slices of 0.5 ms,** so that a main thread or a sync that wakes goes ahead of them. With 0.7 ms the syncs waited for 0.6 cores in place of 0.9, and in another cluster for 0.4 in place of 0.5. No gain in the p99 is shown.
- **A process that has left its share tries again after 4 s,** then after 16, and then each minute. It used to stay away for a minute after any backlog of 3 s, unless the machine was full, and the last row shows what that costs. One second of harm ends such a try, so loops that never fit spend less time there than before.

## Wrong guesses

- That code without speculation would end the tail, since every backlog discards the hottest compiled methods. Its 7% more CPU cost far more: the p99 was 148, 184 and 375 ms, against 55, 97 and 688.
- That a shorter beat would pay now that cores are idle.
