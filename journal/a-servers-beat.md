# What a server's time goes on

**The problem.** With [fewer reads](feeds.md) the servers still took 183 us of CPU for each write of `fleet`,
with its 1.9 reads and 0.6 events. Nothing in the profile was large but the kernel. A transaction held 1.5
writes, which said that a loop was woken for nearly every request.

Half-size `fleet` at 25,000 writes a second, on 18 cores of a busy machine. Single runs.

| a busy loop takes a turn | cores, two servers | transactions a second | write p50, ms |
|---|---|---|---|
| whenever a socket is ready | 4.6 | 21,900 | 8.0 |
| **every 0.5 ms** | 4.0 | 16,800 | 8.7 |
| every 1 ms | 4.0 | 13,800 | 9.9 |

A loop keeps the beat only after a turn that found two sockets ready, so a lone client never waits
(`EventLoop`). **I had hoped for a third, and got an eighth.** Two loops that were saturated, and so had large
batches for nothing, still took 95 us a write. A third of that is sending to clients, and the rest is spread
over some twenty steps, which look like cache misses: each is on one of 15,000 sessions, last touched long ago.

**Smaller things, in the order found.**

- *Replies.* Jute's archive allocates a kilobyte for each record and takes a lock for each field. That was
  5% of a loop and a tenth of all allocation. `Encoder` writes the same format into one buffer.
- *Receipts.* A first attempt now [leaves its replies out](exactly-once.md#brief-receipts) of the store.
- *Housekeeping.* A session trims its log every one and a half timeouts, and it was a request that made that
  due, and then waited for its commit. At 50,000 writes a second that is one request in seventy, which is
  the 99th percentile exactly. Found by reading. It now waits until the session is idle.
- *Collectors.* Seven nodes on one machine each assumed that it had all 32 cores, and bad seconds came with
  their collections. With two threads each, 40 s of that fleet at 28,000 had a p99 of 21 ms, where 45 s at
  30,000 had had 35. That is one run each, with store changes between them. `local up` now asks for two.

**Tried, and no better.** G1 with huge pages took 12% less in the loops, and paused for 6 to 32 ms three
times a second.

**Counted, and not built.** Each would save about 4% of the work in the store, and add a second way of doing
something: keeping a node's followers in its group, so that one scan gets both; and letting a set of a quiet
node conflict, so that it needs no [tally](hot-keys.md). Before `Encoder` a server allocated 51 kB a write, and most of that remains.
