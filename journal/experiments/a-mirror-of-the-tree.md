# A mirror of the tree in each server

2027-01-08 · current: a path not taken

## Problem

One 32-core machine held 50,000 writes a second at a p99 of 25 ms, which is a third of the target. A write makes two trips
to the store, and a read one. The obvious cure is ZooKeeper's own: let each server have the data at hand.

The figures here were taken on `cb78f24f` before this round began, with a driver that is lighter than `bench fleet`: 45,000
sessions, 3 million nodes, and 1.2 reads and 0.2 events for each write. Three store nodes, four servers and the load
shared the machine.

## Options

[The patch](a-mirror-of-the-tree.patch) applies to `cb78f24f`. It is a rough prototype of two ideas, for the case without faults.

- *Mirror.* Each server follows every commit into a copy of the tree, in flat pages off the heap. A write then takes one trip.
- *Direct.* A commit takes one sync in place of two in a row.

Each cell has three runs. The first run of rows one and four met a crowded host.

| | p50 at 50,000/s, ms | p99 there | p99 at 75,000 | servers' + store's µs for a write at 75,000 |
|---|---|---|---|---|
| As it is | 14.7, 7.9, 7.4 | 33, 15, 14 | 109, 72, 111 | 164 + 90 |
| Direct | 7.5, 7.1, 6.4 | 15, 17, 12 | 46, 39, 79 | 163 + 88 |
| Mirror | 7.0, 6.2, 6.5 | 18, 14, 14 | 65, 45, 47 | 166 + 84 |
| Both | 10.8, 4.7, 5.6 | 32, 10, 13 | 166, 59, 48 | 165 + 84 |

The mirror served 99.5% of the reads, and took a sixth off the median. A smaller cache, which only the watches' feeds keep
right, would by a count serve a sixth to a third of them. On a noisier machine, io_uring changed nothing, and nor did leaving
out receipts and session logs.

## Choice

No mirror, and no cache. It saved no CPU, and it is the CPU that runs out. It held no higher step at 25 ms. And every server
would take in every write, which is ZooKeeper's ceiling again.

Two things from it are worth keeping. Its pages applied a write's node keys in 2 µs, where a replica takes 6 to 10 for all its
keys. And *direct* takes a tenth off the median and a fifth off a lone write, so it may pay once the CPU has been cut.

## Wrong guesses

**That the trips were the cost.** Reads travel in batches, and were cheap already. A server that only speaks the protocol, from
memory, takes 65 µs for a write on Netty's epoll and 44 on a raw one. Signalbox's took 165, and no method in its profile was
slow: each request passed through too many threads, turns, objects and cache misses.
