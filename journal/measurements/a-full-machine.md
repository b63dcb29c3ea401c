# Why one machine stops near 50,000

2027-01-04 · current

## Problem

[The goal](../decisions/architecture/goals.md) on one machine was five times ZooKeeper's saturation, within a p99 of 25 ms. At 60,000 writes a
second the main job's p99 was 80 ms. Yet no serving event loop was more than 62% busy, and six cores of 32 were idle.
The kernel's counts showed most threads waiting for a core about as long as they ran.

## Options

We made one run of each, on a 32-core machine with nothing else on it, in two sets. The first had 3 million nodes, and
the second one million. A *shard* is a store node's thread for data.

| write p99, ms | at 50,000 | at 60,000 |
|---|---|---|
| as it was: four loops a server, four shards a store node | 41 | 78 |
| two shards | 64 | 309 |
| one shard | 36 | 92 |
| two loops | 326 | 1,573 |
| generational Shenandoah with huge pages, twice | 94, 62 | 377, 174 |
| second set, as it was, twice (the host crowded the first) | 67, 37 | failed, 80 |
| each node on cores of its own (crowded too) | 230 | 700 |
| each serving loop pinned to a core | 86 | 179 |
| three pinned loops, and other threads kept off their cores | 57 | 237 |
| short time slices for the store's quick threads | 34 | 103 |
| short slices for all loops, and collectors at a low priority | 41 | 176 |
| nodes at a lower priority than the generator | 52 | 158 |

The profile is flat. We counted three more ideas at 2% of the machine or less each, and did not build them: keeping
subscribers in their node's group of keys, writing no [set record](../decisions/requests/hot-keys.md) for a quiet node, and looking at the
backup's flag once for each version.

## Choice

We changed nothing. No setting beat the defaults, and two runs of one setting differ by as much as most settings do.
[One core's interrupts](the-interrupted-core.md), which we found meanwhile, were part of that noise.

What is left is arithmetic. Eight loops that never sleep carry 57,000 writes a second, which is 140 µs each. With 25 for
the links to the store, 120 in the store's three copies and 95 in the generator, a write costs 380 µs, and 32 cores end
at 84,000. Over a third of it is the kernel, mostly loopback TCP for a write's three requests and their answers. The
main job has herds of thousands of watchers, which need spare cores at once, so the p99 passes 25 ms at about three
fifths of the peak.

## Wrong guesses

We suspected the scheduler. Most rows of the table were attempts to help it.
