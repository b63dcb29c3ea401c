# On separate machines: packets, bytes and the slowest machine

2027-01-04 · current

## Problem

The first run of the main job, `fleet`, on separate machines (`b1e4162`) had six store nodes and ten servers, of 8 cores
each. Its write p50 was 18 ms at 2,000 writes a second, 36 at 20,000 and 102 at 60,000, and no machine was more than 65%
busy. On one machine the same code had a *p99* of 13 ms at 20,000. In that first run, 111 live sessions expired at
120,000 offered; no later overload expired any.

The network had three limits, and each showed only when the last was out of the way. The figures here, and those on [the
heap](../operations/launcher.md#the-heap), are single runs of 6 to 12 s, most on a million nodes, on virtual machines that differed
from hour to hour. Trust only the large differences. A *lane* is one of the store's Raft logs.

## Options

### Packets

Each machine's traffic passes through one thread, which is full at about 65,000 packets a second each way, and then
takes two cores with the threads that assist it. A small echo program, run beside the load, showed what that does: a
round trip of 1 ms at rest became 3.3 ms, and 8 at p99. A write was about twelve round trips in a row. So the cost was
packets times round trips, and neither shows in a profile.

Every serving event loop had its own links to every store node, and sent on them at the end of every turn. That made 360
links, and each frame had one or two calls in it. A store node took in 49,000 packets a second at 20,000 writes.

| at 20,000 writes a second | packets into a store node | round trip to it, ms | write p50 |
|---|---|---|---|
| 6 nodes and lanes, 10 servers of 6 loops | 49,000 | 3.0 | 38 |
| 3 nodes, 1 lane, 10 servers of 2 loops | 42,000 | 1.4 | 17 |
| the same store, **20** servers, one paced client each | 16,000 | 2.0 | 18 |

In the last row a server's loops share one client of the store, which waits a little between sends. Pacing each loop by
itself would have needed no further thread, but it leaves the packets multiplied by the loops. A lone client must not
wait at all, so the gap grows by 50 µs for each request under way (`Pacer`). Its upper bound was 1 ms at first:

| bound | write p50 at 60,000, ms | at 150,000 |
|---|---|---|
| 1 ms | 23 to 26 | 73 to 80 |
| 2 ms | 25 | 46 |

### Bytes

With the packets cut, a store of one lane saturated at 65,000 writes a second, with idle processors. At 40,000 one
follower was already falling behind, and an echo to it took 23 ms, not 2.

One pair of these machines carries about 100 kB for each round trip: 41 to 88 MB/s, measured at rest, and
less when round trips lengthen under load. More connections share the same. The log was about 1.2 kB a
write, of which a quarter was the values.

We tried compression on 8 MB of a real log, in blocks of 64 kB:

| codec | ratio | packing, MB/s |
|---|---|---|
| LZ4 | 1.48 | 600 |
| zstd, fast | 1.53 | 270 |
| zstd, level 1 | 1.60 | 250 |

More lanes divide the log among more pairs of machines, but every lane must take part in every round:

| six nodes | mean commit at 60,000, ms | highest rate acknowledged |
|---|---|---|
| 2 lanes | 11.2 | 134,000 to 142,000 |
| 3 lanes | 12.8 | 175,000 |
| 4 lanes | 14.9 | 188,000 |
| 6 lanes | 14.7 | 195,000 |

The store's answers were twice the size of the log, and under overload they grew until the rate fell to 71% of its peak.
We counted the bytes read, by kind of key:

| bytes read for each write, at an offered rate of | 60,000 | 150,000 | 230,000 |
|---|---|---|---|
| set records | 163 | 615 | 2,433 |
| nodes | 1,061 | 985 | 1,268 |
| the shared feed | 90 | 89 | 173 |
| children | 52 | 67 | 91 |

A set of a hot node read every [set record](hot-keys.md) since its own read, so the bytes grew with the delay that they
caused. [The entry on overload](../capacity/overload.md) has the cure.

### The slowest machine

At 150,000 writes a second, single seconds had a p99 of 200 to 900 ms among seconds of 150. Three instruments, read
second by second, found the causes:

- **The hosts.** The kernel counted up to 3.4 of a store node's 8 cores as stolen, for ten seconds on end.
  One server of sixteen on a crowded host holds 6% of the sessions, and so sets the p99 by itself.
- **The network.** An echo between two store nodes now and then took 60 to 170 ms.
- **The store's young collections.** At 110,000, most seconds in which a node was collecting had a p99 of 160
  to 250 ms, and the others 60 to 95. ZGC does not pause, but it takes a core for a second, and slows the rest.

Reads took a partition's three replicas in turn, so a stalled one caught a third of them. We tried sending each to the
replica whose oldest unanswered read is youngest, so that a stalled one catches only one send. Half of the servers ran
each way in the same run, at 110,000:

| choice of replica | mean read of the store, ms | reads over 16 ms |
|---|---|---|
| in turn | 8.4 | 9.3% |
| promptest | 7.5 | 5.7% |

At 60,000, and past saturation, there was no difference. Sending a late read again to another replica would
catch the rest, at the price of more packets when there are already too many. It was not tried.

Other collectors were no better for the store:

| collector | its CPU, in cores of each node | what happened |
|---|---|---|
| ZGC | 0.2 to 0.4 | kept |
| G1, 256 MB young, pauses of 6 to 10 ms | 0.2 | every node's pause is everyone's: p50 80 ms at 150,000, p99 over 370 in every second |
| generational Shenandoah, on an earlier store that made more garbage | 0.8 to 1.2 | no gain in p99 |

On servers, ZGC with and without huge pages, and G1, differed less than the machines did.

## Choice

**A server's loops share one paced client,** on a thread of its own (`StoreClient.sharedWith`). A turn's calls go there
as one task, and answers come back likewise. While the client is waiting to send, handing it a task does not even wake
it. It costs a quarter of a core at 10,000 writes a second for each server. On loopback even 1 ms is a third of a write,
so the longest gap is now a third of the time that reads are taking, and at most 2 ms.

**Frames of 8 kB or more between store nodes are compressed with LZ4** (`Compression`).

**The default stays one lane for each node.** Fewer would save 2 or 3 ms, but would leave no room at the target for
working off the backlog of a failover. On a network with more to spare, fewer lanes should be better.

**Reads go to the promptest replica.** A commit still waits for every lane, and so for the slowest of six machines. That
is [the design's known price](../store/store-design.md).

What is left is the clients' own packets, which no design of ours changes. 150,000 writes bring 290,000 reads and
100,000 events, and the clients' kernels acknowledge each reply. That is about 900,000 packets a second into the
servers, and on these machines it is the reason for many small servers and not a few large ones.

The generator gained `--fan-out` here. The network's delay grew with the number of machines that one talks to, and a
real client talks to one server. With a fan-out of 2, a process still compares two servers' answers.

## Wrong guesses

- We thought that TCP's congestion control (BBR, whose window counts packets) held up small frames. CUBIC gave the same.
- We thought that the bare network had a p99 of 20 to 200 ms. It had, for half a minute after large processes were
  killed on those machines; later it was 2 to 3.
- We thought that more batches under way in a lane would shorten a commit. Half the pause between them gave 12.4 ms
  against 12.8, because the extra packets and syncs took back what the shorter wait gave.
- We hoped that the log would compress by three, since paths repeat. But the values and the conflict hashes are random.
- At first we compressed each batch once for each follower, which was half of a lane's thread, and did so on loopback
  too. Now we do neither.
- We guessed that the large answers were listings of long lock queues.
- We expected the slow seconds to be a stall of our own. A watchdog gave every loop a task 20 times a second, and
  printed its stack if the task waited. In a minute it found no wait in the service over 57 ms, and most were the
  store's conflict check catching up *after* something else.
