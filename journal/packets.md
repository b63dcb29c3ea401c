# Packets, not processors

The first `fleet` on separate machines (`b1e4162`: six store nodes and ten servers, of 8 cores each) had
a write p50 of 18 ms at 2,000 writes a second, 36 at 20,000 and 102 at 60,000. No machine was more than
65% busy. On one machine the same code had a *p99* of 13 ms at 20,000.

The figures here, and in the entries on [bytes](bytes-between-two-machines.md), [the slowest machine](the-slowest-machine.md)
and [the heap](taking-the-heap.md), are single runs of 6 to 12 s, most on a million nodes, on
virtual machines that differed from hour to hour. Trust the large differences only. In that first run,
111 live sessions expired at 120,000 offered; no later overload expired any.

**The network.** Each machine's traffic passes through one thread, which is full at about 65,000 packets
a second each way, and then takes two cores with its helpers. A small echo program, run beside the load,
showed what that does: a round trip of 1 ms at rest became 3.3 ms, and 8 at p99. A write was about twelve
round trips in a row. So the cost was packets times round trips, and neither shows in a profile.

Every serving loop had its own links to every store node, and sent on them at the end of every turn: 360
links, each frame with one or two calls in it. A store node took in 49,000 packets a second at 20,000 writes.

| at 20,000 writes a second | packets into a store node | round trip to it, ms | write p50 |
|---|---|---|---|
| 6 nodes and lanes, 10 servers of 6 loops | 49,000 | 3.0 | 38 |
| 3 nodes, 1 lane, 10 servers of 2 loops | 42,000 | 1.4 | 17 |
| the same store, **20** servers, one paced client each | 16,000 | 2.0 | 18 |

**The choice.** A server's loops share one client, on a loop of its own (`StoreClient.sharedWith`). A
turn's calls go there as one task, and answers come back likewise. While the client is waiting to send,
handing it a task does not even wake it. It costs a quarter of a core at 10,000 writes a second a server.
Pacing each loop by itself would have needed no thread, but leaves the packets multiplied by the loops.

**How long to wait** (`Pacer`). A lone client must not wait at all, so the gap grows by 50 us for each
request under way. Its upper bound was 1 ms at first:

| bound | write p50 at 60,000, ms | at 150,000 |
|---|---|---|
| 1 ms | 23 to 26 | 73 to 80 |
| 2 ms | 25 | 46 |

On loopback even 1 ms is a third of a write. So the bound is now a third of the time that reads are
taking, and at most 2 ms: the wait is never more than a small part of what it is added to.

**What is left** is the clients' own packets, which no design of ours changes: 150,000 writes bring 290,000
reads and 100,000 events, and the clients' kernels acknowledge each reply. That is about 900,000 packets a
second into the servers. Here it is the reason for many small servers and not a few large ones.

**The generator** has `--fan-out` since then. The network's delay grew with the number of machines that one
talks to, and a real client talks to one server. With 2, a process still compares two servers' answers.

**Wrong guesses.**
- That TCP's congestion control (BBR, whose window counts packets) held up small frames. CUBIC gave the same.
- That the bare network had a p99 of 20 to 200 ms. It had, for half a minute after large processes were
  killed on those machines; later it was 2 to 3.
- That more batches under way in a lane would shorten a commit. Half the pause between them gave 12.4 ms
  against 12.8: the extra packets and syncs took back what the shorter wait gave.
