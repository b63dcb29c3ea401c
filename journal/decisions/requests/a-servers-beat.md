# Waking an event loop less often

2027-01-04 · current

## Problem

With [fewer reads](../watches/feeds.md), the servers still took 183 µs of CPU for each write of the main job, `fleet`, with its 1.9
reads and 0.6 events. Nothing in the profile was large but the kernel. A transaction held only 1.5 writes, which told us
that an event loop was woken for nearly every request.

## Options

These are single runs of a half-size `fleet` at 25,000 writes a second, on 18 cores of a busy machine.

| a busy loop takes a turn | cores, two servers | transactions a second | write p50, ms |
|---|---|---|---|
| whenever a socket is ready | 4.6 | 21,900 | 8.0 |
| **every 0.5 ms** | 4.0 | 16,800 | 8.7 |
| every 1 ms | 4.0 | 13,800 | 9.9 |

We also tried G1 with huge pages. It took 12% less in the loops, but paused for 6 to 32 ms three times a second, and so
was no better.

Two more ideas were counted and not built. Each would save about 4% of the work in the store, and add a second way of
doing something. One is to keep a node's subscribers in its group of keys, so that one scan gets both. The other is to
let a set of a quiet node conflict, so that it needs no [set record](hot-keys.md).

## Choice

A busy loop takes a turn every 0.5 ms (`EventLoop`). It does so only after a turn that found two sockets ready, so a
lone client never waits. We made four smaller changes too, in this order:

- **Replies.** ZooKeeper's own serializer, Jute, allocates a kilobyte for each record and takes a lock for each field.
  That was 5% of a loop and a tenth of all allocation. Our `Encoder` writes the same format into one buffer. Before it a
  server allocated 51 kB for each write, and most of that remains.
- **Receipts.** A first attempt now [leaves its replies out](exactly-once.md#brief-receipts) of the store.
- **Trimming.** A session trims its log every one and a half timeouts. A request made that due, and then waited for its
  commit. At 50,000 writes a second that is one request in seventy, which is the 99th percentile exactly. We found it by
  reading, and trimming now waits until the session is idle.
- **Collectors.** Seven nodes on one machine each assumed that it had all 32 cores, and bad seconds came with their
  collections. With two collector threads each, 40 s at 28,000 writes a second had a p99 of 21 ms, where 45 s at 30,000
  had had 35. That is one run each, with changes to the store between them. `local up` now asks for two.

## Wrong guesses

**We had hoped to save a third, and saved an eighth.** Two loops that were saturated, and so had large batches for
nothing, still took 95 µs a write. A third of that is sending to clients. The rest is spread over some twenty steps,
which look like cache misses: each is on one of 15,000 sessions, last touched long ago.
