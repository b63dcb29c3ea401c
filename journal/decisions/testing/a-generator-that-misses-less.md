# A generator that misses the cache less

2027-01-10 · current

## Problem

At 150,000 writes a second every share of the machine's cores is 85% busy. The generator took 56 µs for a write, about 22 of them in its own code, and allocated 3.6 kB. The goal was 10 µs and 1 kB, with the same load and every check.

We profiled one thread with 5,000 sessions and 300,000 nodes against [the floor](a-quiet-host-and-a-floor.md). No method had over 7% of its own code's time.
The first touch of a link, a session, a call, a request or a watch had about two fifths, and ZooKeeper's records and archives about a fifth. The clock, the heap of timers, the streams of a multi and the tally had 3 to 5% each.

## Changes

1. **Requests and replies without ZooKeeper's records.** `Requests` writes a request's fields straight into the frame. A `Reply` is a view of the lent frame, whose form `Replies` has checked, so data are checked where they lie, and a listing that is only counted makes no strings.
   Tests hold both equal to ZooKeeper's serializer, and neither shares code with the server. A reply that is kept past its call throws when it is read.
2. **One reading of the clock** for each frame, timer or task. A request that follows from a reply counts from when that reply was taken up, which is earlier than before.
3. **No streams** in a multi, and a tally's facts in one array.
4. **Watches in open tables.** A renewal makes nothing that outlives it.
5. **A timing wheel** before the heap of timers.
6. **Prefetching.** Java has no instruction for it, but a tight loop of independent reads overlaps their misses. One runs over a turn's ready links, down to each one's first call. Another runs over sessions and busy nodes, which are drawn sixteen ahead.

In virtual time one seed gave the old generator and one with 1 to 4 the same requests, events, commits, aborts and percentiles. Drawing ahead gives a seed other requests, from the same distributions.

## Numbers

The versions ran at the same time against one floor, at 12,500 writes a second each, which is one thread's part of the main job. The machine was a Xeon with a load of 70 to 90 on 32 cores.
These are µs for a write, from the clock of the loop's thread over 30 s. Linux splits user from kernel time by ticks, so trust them to about 0.5. Each run has the same place in every cell.

| | Own code | Kernel | kB |
|---|---|---|---|
| Before | 14.5, 15.3, –, – | 24.9, 26.1, –, – | 3.1 to 3.2 |
| With 1 to 5 | 11.8, 11.5, 11.5, 13.2 | 24.7, 26.9, 29.1, 28.8 | 1.75 |
| And prefetching for replies | –, –, 10.8, 12.7 | –, –, 29.1, 29.3 | 1.75 |
| **And for requests** | 10.9, 10.6, 10.3, 11.1 | 24.2, 26.4, 28.7, 29.7 | 1.75 |

So its own code takes 25 to 31% less, which is about a tenth of the whole, and it allocates 45% less. **Both goals are missed.** At that ratio the 22 µs would become 16, but we have not run it on the quiet machine.

Each half of the prefetching gains 0.5 to 1 µs, and in one run 1.6. The first change is nearly all of the fall in garbage: it left 1.9 kB. Changes 1 to 4 together took 19.7 µs to 15.7 in one run, under the profiler at 8,000 a second.
We have no times for 1 to 5 one by one. The four runs for that met a load of 200 to 260, and the generators fell seconds behind. So did a third run of the prefetching, which had 10.4, 10.3 and 9.4 µs.

## What failed

| Option | Result |
|---|---|
| Copying a path into the frame a character at a time | It saved 140 bytes a write, and took 5% of the samples, where the JDK's UTF-8 and a copy took 2%. |
| Two heaps of timers, one for those under 100 ms | Sifting kept 2% of the samples. It was the sessions' timers that missed, and not each turn's. |
| The parallel collector, on huge pages | 15.3 µs beside 16.3, and 1.1 in other threads beside 2.4, in one run of the old code. Its lag's p99 was 13 ms beside 6, and a pause counts against the service. |
| One `Reply` used again for every frame | Not built. It would save 170 bytes, but a reply that was kept would show another's answer. |

## Wrong guesses

We nearly dropped the prefetching. Its first two runs showed 15.9, 16.7 and 15.0 µs for none, half and all of it, and 15.3, 15.3 and 14.6. They had the slow copying of paths too, and lower rates, at which a turn has fewer misses to overlap.

We blamed the Zipf sampler's tables. It has none, and its logarithms take 2%.

## What is left

The kernel has over two thirds. Of the garbage, values are 240 bytes, paths and their UTF-8 about 330, and the rest is a request, a call, a reply and two or three closures for each request.
Under 1 kB would need pools of those, or jobs written as state machines. Of its own time, the watch tables' first misses and the tally have about 7% each.
