# A longer beat, for crowds only

2027-01-08 · current

## Problem

A server [pays for its turns](first-cuts-in-the-request-path.md) more than for its requests. A beat of 1 ms in place of 0.5 saved a tenth. But a client that asks again as soon as it is answered
loses speed by every wait, and a count of the requests under way cannot tell 700 of those from 60,000 quiet ones.

## What was built

- **The beat follows the quiet clients** (`Beat`). A link knows how long it had been silent. Only input after 20 ms of silence lengthens the beat, up to 2 ms at ten such inputs a millisecond.
- **The loop's patience goes with its calls** (`Loop.patienceNanos`). The store's client sends once for each beat, and [the store's rounds](../store/rounds-by-the-load.md) gather longer too.
- **A link is one object on the common path.** Short frames are lent in both directions. A turn first finds all its ready links and then reads them, so their cache misses overlap.
- **A frame of the store's answers makes no object for each.**

The last two were not timed alone.

## Options

[The patch](a-longer-beat.patch) changes each of these in a running cluster, and reads every thread's wait for a core. It was the full main job at 85,000 writes a second, on a quiet AMD EPYC of 32 cores.
A figure is **one stage of 5 s**. The first table is of two clusters, so trust its CPU to about 5 µs, and its p99 only where it is far off.

| | Servers' µs | Store's µs | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| A beat of 2 ms, two sends in each, rounds of up to 3 ms | 117, 122 | 66, 67 | 18, 20 | 37, 45 |
| **The same, with the generator weighed as four processes**, as in all below | 114, 111, 121, 116 | 62, 65, 66, 65 | 18, 17, 20, 18 | 29, 26, 39, 30 |
| A beat of 1 ms | 117, 121 | 62, 63 | 25, 24 | 138, 68 |
| A beat of 3 ms | 110, 114 | 60, 60 | 19, 20 | 30, 31 |
| **One send for each beat** | 111, 110 | 61, 60 | 18, 18 | 33, 28 |
| Rounds of up to 1.5 ms | 116, 118 | 70, 70 | 17, 17 | 30, 27 |
| Time slices of 0.3 ms for the store's threads, its client and the owners | 116, 120 | 66, 65 | 17, 18 | 34, 30 |
| Servers, store and generator each on cores of their own | 99, 107 | 58, 58 | 18, 31 | 37, 137 |

Both stages with a beat of 1 ms also had several times the usual compiling, at the same age of the cluster. So their p99 may have another cause.

| One cluster each | Servers' µs | Write p99, ms | Loops waiting for a core | p99 at 100,000 |
|---|---|---|---|---|
| **Three loops a server**, and eight threads in the generator | 115, 115, 113 | 28, 27, 25 | 0.1 | 49 |
| Four loops, and twelve threads | as above | 26 to 39 | 0.6 to 1.1 | |
| Six loops, and two shards in a store node | 129, 131, 128 | 68, 59, 30 | 1.7 to 2.5 | 61 |

## Choice

The beat is up to 2 ms, with one send in each. `local up` gives a server three loops for four cores, as a server that has its own machine does.

Linux shares cores by session, and `local up` gives each node one. The generator's four processes shared one, and so lost every contest for a core. Now each has its own, for whatever it measures.

**The thread that talks to the store stays.** It takes 1.1 to 1.3 of the servers' 9.5 cores. A serving loop that did its work would be a quarter fuller than the rest, and each trip would wait for that loop's beat as well as its own. [Links for each loop](../../experiments/turns-threads-and-collectors.md) cost the store a third more.

## What is left

Ten of the 32 cores are idle at 85,000, so **it is now the median and not the CPU that holds the rate down.** A write's is 13 ms at 44,000 and 17 at 85,000. On paper, eight of those are waits that we chose: three for a beat, two for a send, and one at each log. None is in step with another. We have not traced it.

| µs for a write, from one profiled run on a somewhat crowded host | 44,324 | 85,000 |
|---|---|---|
| Servers: the kernel, for clients' sockets | 64 | 58 |
| Sleeping and waking, and the store's sockets | 28 | 7 |
| The store's client | 19 | 11 |
| Writes; reads | 17; 4 | 14; 3 |
| Netty, links, tasks | 14 | 11 |
| Sessions; watches; heartbeats | 6; 7; 4 | 6; 6; 1 |
| All else | 14 | 15 |
| **Servers, whose floor is about 63** | **178** | **131** |
| Store: applying, with the fetching of pages for reads | 36 | 29 |
| The kernel, sleeping and waking | 35 | 11 |
| All else | 32 | 27 |
| **Store, whose floor is 13 to 18** | **103** | **67** |

### Shorter waits, tried again

Six more clusters, with all that we chose, ran these at 85,000 in changing order. The table has the three that the host left nearly alone. In the other three every p99 was between 40 and 451 ms.

| Beat; longest gap between rounds | Write p50, ms | Write p99, ms | Servers' µs | Store's µs |
|---|---|---|---|---|
| **2 ms; 3 ms** | 23, 18, 18 | 59, 33, 29 | 123, 113, 110 | 66, 61, 61 |
| 2 ms; 1 ms | 20, 17, 19 | 36, 29, 54 | 116, 116, 118 | 72, 70, 67 |
| 1 ms; 3 ms | 19, 16, 16 | 34, 27, 29 | 118, 121, 117 | 64, 66, 63 |
| 1 ms; 1 ms | 24, 15, 15 | 60, 29, 27 | 126, 125, 116 | 70, 72, 69 |

So the shorter beat's bad p99 above had another cause, and it may well be the better one. But none holds 85,000, and cutting every wait by half or more takes only 3 ms off. **The other 15 must be [traced](../../measurements/tracing-a-write.md) before any more tuning.**

## Wrong guesses

We expected a beat four times as long to take three quarters off the fixed costs. At 44,324 the threads that talk to the store still took 1.5 cores, and the store's main threads 2.4, which is more than at 85,000. They keep no beat, and are woken for each packet.
