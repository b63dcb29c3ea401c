# The slow seconds came from one core

2027-01-04 · current

## Problem

A half-size main job, at 22,000 writes a second, used 13 of 18 cores, and no event loop was over 75% busy. Yet its write
p99, second by second, went from 15 ms to between 100 and 700, and stayed there for several seconds. Few requests were
in flight meanwhile, so only some sessions were late.

In each bad second *one* loop was 80 to 98% busy. It was a different one each time, and the generator's as often as a
server's. The virtual disk has one queue, and all its interrupts went to core 31. Three logs sync 2,800 times a second,
which is over 10,000 operations. The kernel charges the interrupts to whichever thread is running, and takes that core
for as good as any. We noted who was on it, twenty times a second:

| of 30 seconds | write p99, ms | samples in which one loop was on core 31, of 20 |
|---|---|---|
| 13 | 85 to 492 | 8 to 20 |
| 17 | 13 to 65 | 1 to 4, and once 10 |

A loop has a sixth of the sessions there, so one slow loop sets the p99.

## Options

| option | write p99 by second, ms: median, worst | remark |
|---|---|---|
| As it was, three runs | 42, 635; 40, 303; 53, 492 | |
| Write zeros ahead of a log, so that a sync need not grow its file | 27, 201 | Three tenths fewer operations, for twice the bytes. A loop on that core still fell behind. Not kept. |
| **Keep off that core**, with one core fewer | 18, 45; 17, 60 | Chosen. The second run was at 20,000. |

Later we ran with and without that core in turn, on fresh clusters:

| write p99 by second, ms | with it | without |
|---|---|---|
| median | 122 / 57 / 14 | 43 / 38 / 43 |
| worst | 438 / 283 / 44 | 79 / 67 / 80 |
| one cluster, changing every 5 s: median | 121 | 57 |

## Choice

`bin/signalbox` looks for a device that has made most of the machine's interrupts, and a process with 16 cores or more
leaves that device's core alone. A smaller one cannot spare it. The generator and the reference ZooKeeper do the same,
so the comparison stays fair. Earlier figures for one machine were taken without this.

**It removes the long stalls, and does not by itself meet the target.** One run with the core was the best of all, and
three under the profiler, without it, had medians of 53 to 120 ms. The machine's other 14 cores, and its disk, were busy
with other work throughout.

## Wrong guesses

We suspected four other things first, in this order.

| guess | why not |
|---|---|
| The collectors, or checkpoints | Seconds with either had a p99 of 15 to 60 ms. Some of the worst had neither. |
| A shared disk | A few bad seconds had a slow disk. Most did not. |
| Loops that wait for a core | They do, for 2 to 6 cores' worth. But a 0.3 ms time slice for them, turned on and off each second, changed nothing: median p99 40 ms without, 39 and 39 with. |
| The machine's host | A spinning thread lost at most 1 ms in 20 s, on each of four cores. |
