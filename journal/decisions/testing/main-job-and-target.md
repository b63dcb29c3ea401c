# The main job, and how it is measured

2027-01-04 · current

## Problem

The main job is [our user's](../architecture/goals.md): 60,000 sessions, 3 million nodes, and the locks, elections, discovery and small
updates that go with them. Its number is acknowledged writes a second, held for ten minutes, replicated and fsynced,
with a write and read p99 of at most 25 ms and no promise broken. The target is 150,000, with a p99 of at most 100 ms
from a write to its event, and no session expired. On a similar job ZooKeeper saturates at 23,000 on five machines, and
at 17,000 on one of 32 cores. Those numbers were all given.

We had to turn that into a benchmark that cannot be flattered, and that a right system can pass. It is `bench fleet`,
and [docs/benchmark.md](../../../testing/bench/README.md) lists its every choice.

## Options

Four things were hard to decide.

**Conditional sets that lose.** We first meant to draw them from the same Zipf 0.9 as the unconditional sets. On paper,
at the target and with 10 to 20 ms from read to write, a fifth of them would rightly lose. That is 3% of all writes, so
no system could meet the p99. Either such a refusal is excused, or the conditional sets go elsewhere. We kept the rule
without exceptions, and gave them their own busy nodes at Zipf 0.6. On ZooKeeper with 900 ms of latency, 49 writes in
100,000 were refused. A slow system loses more of them, and pays for it. The workload `hot-keys` covers conditional sets
on the hottest nodes.

**What is watched.** If watches followed the writes, 600,000 of them would ask on paper for tens of
millions of events a second. So what is popular to watch is not what is popular to write, except
for one watch in 2,000. Directories get no such relief. The result, measured, is 0.55 to 0.9 events
a write, in herds of up to a few thousand.

**One read for each write** could include the reads of locks, conditional sets and renewed watches, or not. We took the
harder meaning: they come on top, and make 1.9 reads for each write in all.

**Timing events.** The usual trick is a timestamp in the value. It cannot time a delete or a
directory, and it loses exactly the slow events, whose values are overwritten before they are read.
Writers and watchers instead report zxids, and one process matches them.

## Choice

- **Latency counts from the intended send time, in an open loop.** A closed loop stops asking when the service stalls,
  so a one-second stall would show as one slow request for each session, and not as 150,000.
- **A refused write is a late one.** Otherwise shedding load would improve the p99.
- **Every answer is checked.** The fastest way to serve a watch is to lose it. Each kind of check has a test in which a
  relay tells that lie about a real ZooKeeper.
- **The service is a black box.** The same bytes go to both systems.

The first figures came from three ZooKeeper servers and the generator on one shared 32-core machine. It was one run of
10 s at each rate, with 3 million nodes and 45,000 sessions, because three servers cannot hold 60,000 with 20,000 files
each.

| offered | acknowledged | write p99 | read p99 |
|---|---|---|---|
| 5,000 | 5,022 | 19 ms | 6 ms |
| 10,000 | 9,515 | 885 ms | 602 ms |
| 15,000 | 11,223 | 9.8 s | 8.1 s |

That is well below the given 17,000. This job may have more reads and events than that one, and this ZooKeeper was still
growing a 6 GB heap; we did not separate the two. A second run, beside other heavy work, saturated near 5,000. So
compare only with a ZooKeeper from the same quiet hour.

The smaller workloads, on the same servers, agree with the given figures:

| ZooKeeper | measured, in one short run | given |
|---|---|---|
| `storm`, creates a second | 38,000 | 33,000 to 38,000 |
| `hot-keys`, sets a second | 92,000 | 94,000 |
| `pipeline`, writes a second | 27,000 | 28,000 |
| `herd`: last event, last listing, bystanders' p99 | 91, 234, 133 ms | 166, 465, 115 ms |
| `rack-loss`: last deletion, bystanders' p99 | timeout + 3.3 s, 1,393 ms | timeout + 3.1 s, 823 ms |

## Wrong guesses

Against a server that does nothing, the generator at first showed a p99 of 287 ms at 200,000 requests a second. We
suspected its encoding and checking. But `perf` put 71% of the time in the kernel, and 13% in ZGC growing its heap, on
the very threads that send. With the heap claimed at the start, the p99 was 1.4 ms. Eight threads now reach 500,000
requests a second over 15,000 sockets with nothing to spare, and 700,000 over 500 sockets. What remains is mostly one
`send` for each request.
