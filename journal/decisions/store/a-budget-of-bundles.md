# A budget of bundles

2027-01-10 · current

**The problem.** A server with a crowd sends a bundle at every beat, which is 500 a second. Each has a section for nearly every replica set. So every data node gets a packet for every beat of every server,
and more nodes make its sections smaller, not fewer. With 64 servers that is 30,000 a second at each node, and a node's main thread is full near 40,000. The leader also counts an id for each section and holder.
The goal was under 12,000 sections a second at one node, with any number of servers.

## The instruments

- `bench fleet --simulate-store` has real servers over real nodes in virtual time. It now takes voters without data and a crowd's beat, and counts what the busiest node is sent. `CostOfScaleTest` holds those counts.
- `bench leader` has real voters and one real data node on real sockets, among thin clients and stand-ins.

We first meant to make all 24 data nodes real, in one process. Their sections alone are 280,000 sends a second, which six cores cannot carry. A stand-in needs only a report, a pong, an answer to an append and `Held`.

The first thin clients were an open loop. A leader that could not keep up then fell behind its own followers and handed over, every three seconds, and nothing could be measured. Now they start one by one, and wait at 16 bundles under way.

## What each change gains

In virtual time, with 64 servers, 12 data nodes, three voters and 100,000 writes a second. The counts are of one second, at the node that gets the most.

| | Bundles | Sections | `Held` ids | Write p50 / p99, ms | Read p99 | Conflicts |
|---|---|---|---|---|---|---|
| Before | 30,864 | 29,762 | 355,663 | 8.3 / 13.7 | 9.9 | 399 |
| Now | 11,075 | 10,696 | 128,145 | 10.9 / 17.3 | 12.0 | 498 |

That is all the gap's doing, since this load has almost no shared events. Reads get slower only where they follow a write of their own session.

With `bench leader --rate 100000 --real-data-node`: 64 clients, 24 nodes, and 0.06 shared events for each write. These are four runs each, in turn, on six cores of a machine at a load of 50 to 105.
The leader was short of processor in all of them, so the old code never reached the 32,000 bundles that it was offered, and the leader's own cores say nothing.

| | Bundles a second | Sections at the data node | Its main thread, cores | Sent to ordered, p50 in ms |
|---|---|---|---|---|
| Before | 13,000 to 23,000 | 18,000 to 29,000 | 0.22 to 0.36 | 18 to 58 |
| With the gap | 11,000 to 11,900 | 16,500 to 17,200 | 0.21 to 0.28 | 5 to 48 |
| And with folding | 11,000 | 11,000 | 0.21 to 0.25 | 4 to 12 |

## The gap

| Option | Verdict |
|---|---|
| A gap of clients / 12,000 seconds, with no feedback | It makes 64 servers wait that send a hundred bundles a second each. It also leaves no room for the timekeepers and the owner loops. |
| Each data node asks for its own gap | It would also bound a node that is in three sets, by tripling every write's wait to save a twentieth of a core. Only the leader hears who is patient. |
| A longer beat in the `Pacer` | Reads would wait too. |
| **The leader widens a gap while it gets over 11,000 bundles a second** | Chosen. It travels with the news, and lapses after 250 ms. |

Only commits of patient loops wait. Any other leaves at once **and alone**. Had it taken the waiting ones along, an owner loop with 500 commits a second would have undone the gap. Alone it touches few sets, so its cost divides among the nodes.
The gap stops at twice the share of the patient clients, so callers that never wait cannot starve them. Up to eight clients are never asked.

Sends come on a beat of 2 ms, so a plain gap could only give 16,000 or 10,700 bundles from 64 clients. A late bundle therefore shortens the next wait, by up to half.

**What it does not bound.** Clients that ask again as soon as they are answered are not patient. Their servers gather for up to half the time of a read, as before, so they slow down only as the nodes do. Polls and frames of reads also keep their pace.

## Folding

Every data node holds the partition of the shared feed, so a bundle with a shared event had a second section for each node. It leaves in the same packet, so it is much cheaper than the first. But it doubles the leader's ids.

A bundle that has a section for every other set now appends those runs to each. Any other bundle is cut as before, so no commit waits for a set that it did not need already.

- A node in several sets takes them from one, its home. The partition's own replicas have one home, whose majority is theirs. So the runs are as durable as they were.
- A wide clear is in every section, and has an order with the broadcast runs. Such a bundle is not folded.
- Nothing is folded while a partition moves, or while some data node is in no set.

## Nodes that are not a multiple of three

Thirteen nodes make thirteen sets, and twelve make four. The plan was to keep four and leave a node spare. Three runs each, as above:

| Data nodes | Sections at the data node | Its main thread, cores | Order log, MB/s |
|---|---|---|---|
| 12 | 11,000 | 0.21 to 0.26 | 0.65 |
| 13 | 33,000 | 0.27 to 0.29 | 1.24 to 1.30 |

Three sections in one packet cost about 2.5 µs more each. We had guessed that they cost as much as three packets. A spare would save a twentieth of a core on each node, and give up a whole node's memory.
An operator who grows from three nodes to four for room would get none, and a full store of five would not fit after its upgrade. So there are no spares.

The leader does count three times the ids for such a store. A way between is to keep sets of three, and share only the last four or five nodes among as many sets. Those nodes would still get three sections, and stores would move data after their upgrade. We did not build it.

## The shared feed and the slices

**A log's new rows are worked out once for a node.** Each subscriber used to parse, sort and encode them. With five subscribers, as at 64 servers on 24 nodes, an entry cost 1,090 to 1,320 ns of the main thread, and now costs 230 to 270.
With one it was 220 to 250, and is 230 to 290. A follower that begins later than the first new entry still works out its own.

**Heartbeats are read a slice at a time** when the shared feed is trimmed, and when lagging sessions are counted. One server held them all at once, which is 390 MB for a million.
The plan was for each slice's scanner to publish its least `received`. That needs a new key, and a rule for a figure whose scanner has died. It would save only the 80 ms of processor in every ten seconds, so we did not build it.

**There are still 16 slices.** With 64 a scan at a million sessions would take 2.5 ms in place of 10, and more than 16 servers could share a cleanup. But every cluster would make four times the claims, and four times the reads of the reaper and the trimmer.
And the heartbeat of each live session would have to move to another key during an upgrade, where a mistake expires it. No measurement yet shows the 16 to be a limit, so that was left.
