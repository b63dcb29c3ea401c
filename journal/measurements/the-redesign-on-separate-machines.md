# The redesign on separate machines

2027-01-08 · current

## The questions

One machine of 32 cores is full at about 110,000 writes a second, with the generator on it and no network between the processes. So it cannot tell:

1. Do 96 cores of servers and store hold 150,000 writes a second at a p99 of 25 ms? If not, is it we or the network, by a bare exchange of the same messages?
2. Does a real loss of power lose an acknowledged write, and how long do a lost leader, server and zone cost?
3. What stops four times the cores from giving four times the peak?

The first two need three store nodes of 8 cores, 72 cores of servers, and twenty small machines for the load.
The third needs the real size, since the first run showed the leader's main thread nine tenths full with only eighteen servers: 256 cores, and a load machine for every 3,000 of 500,000 sessions.
Its ratio needs a run on 64 cores, whose machines also serve for a fourth question: does a cut-over from ZooKeeper keep 60,000 live sessions? One machine has too few cores for both services.

## The machines, and the bare exchange

They are virtual machines on shared AMD EPYC hosts. At any time the host steals a core or more from some of them, and that one sets the p99. Their traffic goes through tunnels, which under load take 1.5 of a server's four cores, at a higher priority than ours.
No interface dropped more than 150 packets, of millions. No load machine had over 3,000 sessions.

[A small relay](the-redesign-on-separate-machines.py) runs on the same machines, **during the load**. It times a round trip from a client to a server, and a *bare write*: eight messages of 256 bytes by a write's route, with two syncs. It does no work and waits for no batch.

## First runs

These are of `1c26fa91` or just before, in plain text, with one stage of 10 or 12 s for each figure. Every answer was right, and no session expired.

| 96 cores: 3 store nodes of 8, 18 servers of 4 | 20,000 | 60,000 | 100,000 | 150,000 | 200,000 |
|---|---|---|---|---|---|
| Write p50 / p99, ms | 15 / 51 | 20 / 57 | 30 / 94 | 60 / 373 | 183,000 acknowledged |
| Bare write | 10 / 36 | 14 / 36 | 17 / 67 | 26 / 100 | 42 / 102 |
| Bare round trip | 1.6 / 13 | 2.7 / 13 | 4.1 / 34 | 7.3 / 47 | 11 / 47 |

**This network does not allow 25 ms at any rate.** At 150,000 our processes took only 27 of the 96 cores. A server's threads waited longer for a core than they ran, although a third of its cores were idle.
In one run with one, two or three loops in each server, a read of the store took 10, 14 and 16 ms. A write sends 3.6 kB from its server, so bytes now count for more there than our CPU does.

| 256 cores, **500,000 sessions and 30 million nodes** | 100,000 | 200,000 | 300,000 | 400,000 |
|---|---|---|---|---|
| Write p50 / p99, ms | 42 / 116 | 62 / 324 | 213 / 8,159 | 230,000 acknowledged |
| Bare write | 29 / 74 | 26 / 101 | 28 / 77 | 38 / 114 |
| The leader's main thread, in cores | 0.50 | 0.72 | 0.90 | 0.88 |

That was three voters of 4 cores with no data and two front loops, twelve nodes of 6, and 43 servers of 4 with two loops. The nodes were loaded in 31 s, the sessions opened in 7, and 6 million watches set in 5.

**The limit was the one resolver,** which a profile gave two thirds of that thread, nearly all in cache misses. It also grew dearer with a backlog, which is why 400,000 offered gave less than 300,000.
The other suspects were far off: a data node's main thread was half full at every rate, and heartbeats and the scan for expiry took a sixteenth of a server's CPU.
With no fault, the leader once handed over for slow links, and the next two lost the lead at once. That cost 2 s.

## Beside 0.3, and for ten minutes

We hoped that more and smaller machines would have more tunnels to share the traffic. So these 96 cores were three store nodes of 6 and 26 servers of 3, with one loop each for `097a81a8` and two for 0.3. **It was no better.**
The host also stole two cores from one store node, which we replaced after this table.

| Write p50 / p99, ms | 60,000 | 100,000 | 150,000 | Most acknowledged |
|---|---|---|---|---|
| `097a81a8` | 32 / 84 | 45 / 117 | 85 / 5,439 | 178,000 |
| Bare write beside it | 27 / 56 | 31 / 77 | 43 / 134 | |
| Bare round trip | 3.4 / 20 | 4.5 / 15 | 14 / 66 | |
| 0.3, minutes later | 47 / 163 | 688 / 5,702 | failed | 90,000 |
| Bare write beside it | 24 / 78 | 27 / 71 | 29 / 87 | |

**Ten minutes at 150,000** gave 149,851 a second, with no wrong answer and no expiry. Writes took 48 / 475 ms, reads 30 / 232, and a bare round trip 7.6 / 37. The bare write is missing, since the loss of power below had ended the store nodes' relays.
The tail is that of the few slowest machines: in one look, a write's mean was 31 to 74 ms on 21 servers, and 95 to 401 on the five that had least of their cores idle, or nearly.

## Faults

This is one run on those machines, at 124,600 writes a second, which is 70% of the peak. No answer was wrong. Cold servers kept the p99 in seconds for the first half minute, so `bench recovery` had no usual value to go by, and we read the times from the timeline against 80 to 200 ms.

| Fault | What happened | Goal |
|---|---|---|
| The leader is killed | Another led after 0.3 s, and one second had 76,000 writes. The cold servers hid the p99. | 2 s |
| It is started again | Not felt. It served after 35 s, of which it replayed for 26. | 2 s; 5 s |
| The leader is frozen for 7 s | Another led after 0.3 s, but the p99 was in seconds for 15 s. The third node had only just caught up. | 2 s |
| A server is killed | Back after 3 s. Four seconds soon after its start had a p99 of 0.6 to 1.6 s. | 3 s; unnoticed |
| **All store nodes lose power** | **No acknowledged write was lost.** They served 13 s after their start, and all was calm after 25 s. Every client had given up its connection by then, and none its session. | 15 s, and 9.5 for the backlog |
| A zone is cut off: a store node and eight servers | The others served on. Its clients moved after 12 s of silence, and **one of their 18,000 sessions expired.** Eighteen servers then fell behind at that rate. It also showed [a bug](../bugs/sessions/bug-a-cut-off-zone-kept-its-clients.md). | |

## Scale, with the new resolver

This is `74904bcb` on 254 cores: three voters of 6 with three front loops, twelve nodes of 5, and 44 servers of 4. It again had 500,000 sessions and 30 million nodes, no wrong answer and no expiry.

| Offered | 200,000 | 300,000 | 400,000 | 500,000 |
|---|---|---|---|---|
| Acknowledged | 199,582 | 296,146 | 358,607 | **402,597** |
| Write p50 / p99, ms | 67 / 155 | 135 / 4,325 | 330 / 6,423 | 1,565 / 10,879 |
| Bare write | 35 / 217 | 34 / 388 | 31 / 84 | 31 / 89 |
| Bare round trip | 7.3 / 30 | 7.3 / 26 | 8.1 / 31 | 9.6 / 30 |
| The leader's main thread, in cores | 0.57 | 0.73 | 0.77 | 0.87 |

The rate no longer falls under overload. The same commit then ran the usual job on **62 cores**: three store nodes of 6, and eleven servers of 4 with two loops. As in the large runs, each load machine's sessions began on four servers.

| Offered, and all acknowledged | 50,000 | 75,000 | 100,000 | 125,000 | 150,000 |
|---|---|---|---|---|---|
| Write p50 / p99, ms | 23 / 59 | 27 / 89 | 32 / 270 | 43 / 2,851 | 57 / 745 |
| Bare write | 14 / 32 | 17 / 37 | 19 / 141 | 22 / 169 | 26 / 114 |
| Bare round trip | 3.3 / 13 | 4.5 / 14 | 5.9 / 54 | 6.8 / 75 | 7.7 / 45 |

We had expected it to saturate near 110,000, and offered no more. So **four times the cores give at most 2.7 times the peak,** with eight times the sessions. A server carried 13,600 here, and 9,100 there.
The runs on 96 cores had every load machine talk to every server, which may have cost them a good part of their peak.

**What would stop a million,** on paper. That thread costs about 0.3 cores, and 1.4 µs for a write, so it is full at 500,000. The resolver would have to be divided by hash among two or three threads, or be given half the footprints.
Next, each server sends to every store node in each beat. That is half of a data node's main thread with 44 servers, so a million needs larger servers rather than more. The groups that every node holds, heartbeats and the scan for expiry did not show.

## A cut-over with 60,000 clients

Five ZooKeeper servers of 6 cores served the full tree and 4,000 writes a second. The clients' connect string had their addresses and ten of ours. We followed [the guide](../../docs/migrate/from-zookeeper.md#cut-over).

The import caught up in under 80 s. It ended **1.9 s** after the first of the last three servers was told to stop, with 3,142,832 nodes and 59,889 sessions. **No session expired from then on,** and no answer was wrong.
Nearly all clients were served again within 3 s. Our servers then lost about 700 connections once more, nearly all within 20 s, which we did not trace.

Before that, 601 sessions expired at ZooKeeper. One follower fell behind for a minute, which cost 450. The other 151 found no server for 18 s after we stopped two followers. We do not know why, and our own servers were among those that they tried.

## Not done

TLS between the nodes, and more than one run of anything here.
