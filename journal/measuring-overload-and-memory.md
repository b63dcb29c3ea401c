# Measuring overload, greed and memory

Each of these figures is easy to flatter by accident.

## Twice the capacity

Capacity is not known beforehand, and twice a guess may be no overload at all. So `--overload 2` raises
the rate until it saturates, and doubles the best rate acknowledged. Two trials on a busy machine
showed that this is not enough:

- ZooKeeper "saturated" at 3,800 writes a second, and then did 5,100 under the overload: 134% of its
  peak. The overload is now offered again whenever it shows that the peak was higher.
- Offered 75,000, a generator with one core to its name fell 28 s behind, and had only 2,000 requests in
  flight. It stayed small (122 MB) and nobody expired, but it was the one overloaded, and the service
  was spared. The share of the peak now reads `not offered` after a lag of one second.

A cheaper generator would help, but a profile at 36,000 requests a second was flat: 43% system calls,
and under a third in all of its own logic. Real sessions need a socket each.

## A greedy session

It has a thread of its own, or it would delay an eighth of the fleet inside the generator. It has nodes
of its own, or the events that it causes would be timed from the back of its queue.

## Memory

The heap in use includes garbage, and ZGC leaves some even just after a collection. So `bin/measure`
counts live objects, 12 s into a rest, when the store has forgotten its old versions. One run on
45f2201, with three store nodes and four servers, in bytes:

| | on its server | in each of three copies | in all | limit |
|---|---|---|---|---|
| a node, of 3 million, with a mean value of about 250 | 0 | **555** | 1,664 | 1,000 a copy |
| an idle session, of 60,000 | 3,216 | 863 | **5,806** | 20,000 |
| a watch, of 720,000 | 460 | 231 | 1,152 | |
| an idle session with `fleet`'s 12 watches | 8,736 | 3,631 | 19,630 | |

A store node that held all 3 million was then killed, and had caught up **15.4 s** after its start (limit
30). That was on 14 cores that other work kept full, includes touching a 4 GB heap, and had no load.
