# What makes the tail

2027-01-08 · current

## Problem

Near its top rate the main job's p99 is twice its median, with nine of 32 cores idle. A smaller ratio would raise the rate at no cost in CPU. And at half that rate [a write had become dearer](twice-the-rate.md).

The traces were of `56850360`, with the full main job on an AMD EPYC of 32 cores. **Each figure is one run.**

## Which writes are slow

[The patch](what-makes-the-tail.patch) notes within the server what befalls each write. It leaves out the worst seconds. The first column of each pair is the share of all writes, and the second is that of the slowest hundredth.

| A write that | At 100,000 a second, % | | At 115,000 | |
|---|---|---|---|---|
| made its two trips, and nothing else | 96 | 64 | 91 | 23 |
| began over 2.5 ms after it was read, as behind its session's last request | 0.4 | 12 | 2.9 | 46 |
| overlapped that request | 2.0 | 3 | 3.4 | 3 |
| went to an owner | 0.9 | 8 | 1.3 | 8 |
| lost an attempt that it shared with others | 0.1 | 4 | 0.2 | 8 |
| lost one of its own | 0.1 | 7 | 0.2 | 6 |

So there is no slow kind to mend. Up to the top rate the tail is ordinary writes in slow moments. Past it, requests meet the one before them.

## Which moments are slow

One cluster held 100,000 for 150 s. Each second's write p99 was 34 to 461 ms in the first thirty seconds, while the host stole up to 1.5 cores, and 18 to 33 in the last thirty.
In all three runs most of the worst seconds had more compiling in the servers, or a collection in the generator. Each had a burst of compiling at its 27th second, which we did not trace.
A fifth of the usual thresholds for C2 did not prevent that one: the p99 of its seconds was still 21 to 67 ms.

## Where threads run

Seven cores' worth of threads were waiting for a core while nine cores were idle. So [a script](what-makes-the-tail.py) moved the threads of a running cluster, for stages of 5 s at 105,000. The host spoilt a second cluster's stages.

| | Write p50, ms | p99 | Servers' µs | Store's |
|---|---|---|---|---|
| **The kernel chooses,** twice | 14.8, 13.1 | 36, 23 | 98, 103 | 41, 42 |
| Each serving loop keeps to one core | 14.7 | 70 | 106 | 44 |
| and has it to itself | 16.4 | 82 | 101 | 41 |
| and each of the generator's threads keeps to one | 19.2 | 47 | 94 | 37 |
| Each server has four cores, and the store seven | 14.0 | 27 | 98 | 41 |
| and the generator the rest | 13.0 | 30 | 98 | 44 |
| The store and the threads that talk to it have eight cores | 12.5 | 24 | 102 | 38 |
| Each store node's main thread has a core to itself | 13.1 | 27 | 104 | 42 |
| and so has each serving loop | 15.2 | 168 | 102 | 42 |
| Loops, compilers and collectors preempt nobody (`SCHED_BATCH`) | 12.8 | 21 | 104 | 43 |
| and the threads that they wait for have slices of 0.1 ms | 14.5 | 30 | 103 | 42 |
| and each serving loop keeps to one core | 12.9 | 25 | 95 | 41 |

Whoever got a core stopped waiting, and the others waited more. None is clearly better than the kernel's choice, and pinning would harm nodes that share a machine. **We kept none.**

## Half the rate

At 45,000 writes a second each of sixteen loops hears six quiet clients a millisecond. [The beat](../decisions/requests/a-longer-beat.md) was at its longest only from ten, and only then do the loops keep step. **It now gets there at four.**

`9518eb9c` took three turns with and without that, on a million znodes. The host stole up to 4.8 cores, so the unchanged generator is the yardstick.

| | Servers' µs | Generator's µs | Their ratio | Write p50, ms |
|---|---|---|---|---|
| At 46,000, from ten | 151, 188, 187 | 72, 94, 91 | 2.09, 1.99, 2.06 | 8.3, 21.5, 10.8 |
| From four | 172, 182, 170 | 91, 88, 88 | 1.89, 2.06, 1.93 | 22.3, 12.2, 10.8 |
| At 23,000, from ten | 262, 309, 296 | 101, 133, 118 | 2.59, 2.32, 2.51 | 5.9, 10.0, 6.6 |
| From four | 250, 169, 247 | 124, 86, 123 | 2.02, 1.97, 2.01 | 11.3, 8.6, 9.8 |

**At 46,000, for which we made the change, the gain is within the noise.** At 23,000 it saves a fifth, and adds about 3 ms to the median. We kept it, since a crowd's goal is a p99 of 25 ms.

## Wrong guesses

We expected the tail to be bystanders of conflicts, since one attempt in sixty fails and a dozen writes share one. But the attempts that fail are nearly all those that already go alone.
We expected pinned loops to keep their caches. They hardly move as it is: all sixteen changed cores under 500 times a second, in the spoilt run.
A last profile of a server had no method of ours over 1.1%, and the kernel at 45%.
