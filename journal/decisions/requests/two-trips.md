# Two trips for a write, and one for a read

2027-01-05 · current

## Problem

On separate machines the first round's `fleet` had a write p99 of 76 ms, where the goal is 25. A quicker store could not be
enough. A write made three trips to the store: it read, it committed, and then it read the feeds and the
[set records](hot-keys.md). A read made two, for a version and then for its rows. Those figures and that diagnosis were given to
us. Everything below we measured.

This machine is shared, so its clock says little. We first built `bench --simulate` (`d920739`). It runs the real servers and the
real workload in virtual time, over a model of the store that takes a given time for each call.

    bin/signalbox bench fleet --simulate 3.5,4,7.3 --seed 1 --sessions 8000 --nodes 400000 --rate 20000 --seconds 4 --warmup-seconds 2

The three times are those that the second store was expected to take on separate machines. Each trip has log-normal jitter, a hop
from a client takes 1 ms, and 13% of fresh reads are made twice. Processors are free, so this shows delay and never capacity.

## Options

Each row is one run of one seed. All the new code landed together (`cd5d29a`), so the middle rows are `b5f40ec` with parts switched off.

| variant | write p50 / p99, ms | read p50 / p99, ms | scans for a write |
|---|---|---|---|
| the first round's layer, on the same model | 16.8 / 29.3 | 9.9 / 21.4 | 8.6 |
| the feeds are pushed, and the store counts a set's rivals | 12.9 / 22.4 | 9.5 / 17.9 | 5.6 |
| and a read gets its version with its rows | 12.9 / 21.5 | 6.2 / 14.3 | 5.6 |
| **and [a session's requests overlap](overlapping-requests.md)** | **12.8 / 18.3** | **6.2 / 13.7** | 5.6 |
| that, but every write begins at a fresh version | 13.6 / 20.7 | 6.2 / 15.3 | 5.5 |
| that, on a store that only polls, as FoundationDB does | 17.0 / 24.2 | 9.8 / 20.2 | 7.5 |
| with twice the jitter: the first round | 17.7 / 35.3 | 10.6 / 25.3 | |
| with twice the jitter: now | 12.6 / 24.8 | 6.3 / 16.9 | |

The scans include those of the 1.8 reads that go with each write.

Most real sessions are idle, and an idle session's reply must wait for a heartbeat to commit. At a thirtieth of the rate, which
is 5,000 writes a second at full size:

| variant | write p50, ms | read p50, ms |
|---|---|---|
| the first round | 16.8 | 12.9 |
| now, but the heartbeat waits 2 ms for others | 12.9 | 9.8 |
| **now: it leaves beside the request** | 12.8 | 8.5 |

That **misses the goals of 8 and 7 ms**, on these store times. A write cannot take less than a read and a commit, and an idle read
not less than a commit. To answer without the heartbeat would weaken a promise. Renewing leases after 0.5 s in place of 1 s
changed no percentile at the full rate, and cost 5% more mutations, so we did not keep it.

## Choice

Each store client has one *tail*, a subscription to its server's feed and to what all servers must know (`TailReader`). The store
pushes its entries and a watermark ahead of each commit's outcome. The layer's one rule of order is unchanged: a reply waits for the
feeds through its version. Now they are simply there already.

A write begins at the newest version that its loop has heard of. If that is over 20 ms old, or the write is being tried again, it gets a
fresh one in the same trip as its rows. A first watch reads nothing before it commits.

On FoundationDB each loop keeps a tail of its own, which polls. So a write still makes three trips there, and a read two.

Servers still draw their feed's number at random, from 256. With a feed for each server and not for each loop, few share one, and
sharing costs only some unwanted entries. We did not build claims on the numbers.

A busy loop [sleeps between turns](a-servers-beat.md). A task from another loop, such as the store's answer, now ends that sleep, while
its sockets wait out the rest of it. Virtual time cannot show this, and we did not measure it apart from the rest. When [we did](../../measurements/cpu-of-a-write.md#waking-less), it
shortened nothing, and it is gone again.

## Wrong guesses

**We expected less work, and so less CPU. We have not shown that.** On a quiet 32-core machine, with an early state of the second store,
four servers took 144 s of CPU for a short `fleet` against 133 s before. That includes its set-up and the compiler, and all else that
this round added to a request. The goal of 100 µs a write is not shown to be met.

A server allocated 44 kB for each write, of which 32 were the serving loops'. Those now take 23 (`908f862`). A read no longer builds a
draft, a snapshot finds a node by its path without spelling out its keys again, and requests are decoded straight from their frames.
The profile of the CPU is flat: no method of the layer has 3% of it.

**On one machine a write became slower.** In those same runs its median went from 5.2 to 6.4 ms, and a read's from 2.4 to 1.9. A trip
costs little there, so the one that we saved is worth less than what the second store's commit seems to add.
