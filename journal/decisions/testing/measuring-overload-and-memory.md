# Measuring overload, greed and memory

2027-01-04 · current

## Problem

Three of [the goals](../architecture/goals.md) are easy to flatter by accident: the rate at twice the capacity, the harm that one greedy
session does, and the memory for each node and session. Capacity is not known beforehand, so twice a guess may be no
overload at all. And the heap in use includes garbage, of which ZGC leaves some even just after a collection.

## Options

For overload, we first had `--overload 2` raise the rate until it saturates, and then offer double the best rate that
was acknowledged. Two trials on a busy machine showed that this is not enough:

- ZooKeeper "saturated" at 3,800 writes a second, and then did 5,100 under the overload, which is 134% of its peak.
- Offered 75,000, a generator with only one core fell 28 s behind, and had only 2,000 requests in flight. It stayed
  small (122 MB) and nobody expired, but the generator was the one overloaded, and the service was spared.

A cheaper generator would help, but a profile at 36,000 requests a second was flat: 43% was system calls, and all of its
own logic was under a third. Real sessions need a socket each.

## Choice

**Overload** is offered again whenever it shows that the peak was higher. If the generator lags by one second, the share
of the peak reads `not offered`.

**The greedy session** has a thread of its own, or it would delay an eighth of the other sessions inside the generator.
It has nodes of its own, or the events that it causes would be timed from the back of its queue.

**Memory** is a count of live objects, which `bin/measure` takes 12 s into a rest, when the store has forgotten its old
versions. This is one run on `45f2201`, with three store nodes and four servers:

| bytes for | on its server | in each of three copies | in all | goal |
|---|---|---|---|---|
| a node, of 3 million, with a mean value of about 250 | 0 | **555** | 1,664 | 1,000 a copy |
| an idle session, of 60,000 | 3,216 | 863 | **5,806** | 20,000 |
| a watch, of 720,000 | 460 | 231 | 1,152 | |
| an idle session with `fleet`'s 12 watches | 8,736 | 3,631 | 19,630 | |

A store node that held all 3 million was then killed, and had caught up **15.4 s** after its start, against a goal
of 30. That was on 14 cores that other work kept full. It includes touching a 4 GB heap, and there was no load.

## Wrong guesses

The first version took the rate at which a system first saturates for its capacity, and assumed that a rate which is
offered arrives. The two trials above disproved both.
