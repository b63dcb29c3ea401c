# Failures at the peak

2027-01-08 · current

## Problem

A failure under load is to cost seconds. Nothing timed that, and testers had seen minutes: after a restart of all servers, and after a power loss in which the leadership was handed on three times for "slow links".

[`bin/measure signalbox faults`](../../testing/bench/README.md#faults-at-the-peak) now holds the main job at 70% of the rate that saturates the cluster, and causes one fault after another. The table is worked out afterwards from the timeline and a file of marks, so that faults may also come from outside.
We traced its misses on a *small cluster*: three store nodes, three servers and the generator on six cores of a crowded machine, with 6,000 to 12,000 sessions. Those are single runs, and their times are rough.

## What was wrong, and what each change gains

| Cause | How we knew | Change | Gain |
|---|---|---|---|
| A peer with under three spans of pings counted as having no delay. Beside it, the leader's links were "slow". | The leadership moved at two of three returns of a node, and once twice within 0.5 s. | A peer counts after 2 s, and an unknown time is not the best (`RoundTrips`). | No move at five returns. `HandoverTest` had one in each case. |
| Pings pass through the main loop, which leading keeps busy. | By reading. It also happened on separate machines with no fault. | A leader leaves its own loop's delay out, for 30 s at most. | A leader with turns of 30 ms stays for 30 s. |
| A leader that was held up for 200 ms was deposed, and the next had the same backlog and colder code. | Three terms in 2 s, on those machines. We did not trace that run. | While its process gossips, it gets a second (`Election`). | In virtual time a stall of 450 ms costs no election. A hung main thread now costs a second in place of 0.2. |
| New sockets had 1 ms of each turn, and on a cold server with a backlog a turn took 100 ms. | Handshakes waited 5 to 6 s to be read, which is as long as clients wait. **Sessions were given up:** 2,419 and 524 of 12,000 in two runs. | Their share grows with what other sockets take (`SocketLine`). | With a quarter of today's share, the line had gone in 10 s in place of 19. Three runs lost 0, 1 and 0 sessions. |
| A loop learned a write's usual time only while nothing waited. One that began with a backlog never did, and held it to 12 ms. | By reading, and then in the rooms' own figures. | *Lulls*: see below. | Over a model store 30 ms away that takes 50,000 writes a second, over 45,000 in place of 24,000. |
| The time that it had learned was that of the busy moment before a flood, and stayed. | The target was 24 to 43 ms throughout, and a neighbour's p99 80 to 120. | Lulls. Also, a room goes by a round's mean and not its quickest batch, and the least target is 10 ms. | 23 to 31 ms from the third second on. The flood gets about 80,000 sets a second in place of 150,000. |
| Half of a flooded loop's time went on reading one frame at a time. | A profile. | A client that is over 250 ms ahead of its answers is read four to eight times a second (`Inbox`). | About 120,000 sets a second in place of 80,000, in one pair of runs. |
| A conflict gave each write of a shared transaction one of its own. | Conflicts rose from under 1% of attempts to 12% in a backlog. | In a backlog it is first split into parts of eight. | 125 attempts in place of 538 for 2,000 writes (`TripsTest`). |

Where a flood began on a quiet cluster, the old target was low too, and the neighbour's p99 was 26 to 38 ms.

## At full size

[Later runs](failures-at-full-size.md) replace these figures for a killed leader, server and store.

This is **one run** of `2743cf93` on 32 cores, with four servers, 60,000 sessions and a million nodes. The host took up to three cores during it. The peak was 107,383 writes a second, 75,169 were offered, and the usual p99 was 36 ms. No answer was wrong.

| Fault | Back after, s | Goal, s | What we know of a miss |
|---|---|---|---|
| Twice the peak for 5 s | 9.0 | 17.1 | The generator leaves out what is over 5 s late, which helps. |
| Leader frozen | 1.9 | 2 | |
| Whole store frozen for 5 s | 10.0 | 11.3 | |
| A slow link for 5 s | **2.6** | 2.3 | It counts whole seconds. The sum assumes that all servers share the backlog. |
| Leader killed, and started 8 s later | **30** | 2 | One second had a p99 of 0.4 s. It then stayed at 110 to 200 ms, and rose to 0.7 s after the start. The host took most in this stretch. [Traced in part](../decisions/store/the-return-of-a-store-node.md). |
| Server killed, and started 8 s later | **27** | 3 | **7,138 sessions were lost.** Those that found room were back with their watches in 2.1 s. |
| All store nodes killed | **37** from their start | 24 | They had a leader after about 5 s, but few writes succeeded for some 8 s more, and every client gave up its connection. [That is the replay](../decisions/store/the-return-of-a-store-node.md). |
| All servers killed | **26** from their start | 27 | It is within the goal, but 5,837 connections were lost a second time. |

With a limit of 20,000 open files, a server takes about 16,300 clients. So by arithmetic three had no room for 11,000, and the fourth most likely took itself for a spare and warmed up first. The command now starts five servers, which we have not run. A server now [counts as needed](../decisions/capacity/a-needed-server.md) while the others are full.

The leadership never moved for slow links. A killed follower and a restart of every process in turn were run only on the small cluster. The first was not felt. The second had a p99 of 1.1 s, against a goal of 0.1.

A second cluster, which the host left alone, had one run of each of these:

| | Bystanders' write p99, ms | |
|---|---|---|
| A first rack, and a second | 195, 42 | The goal is 50. |
| 20,000 watchers, as the cluster's first load | 49 | `cb78f24f` had 27 to 31, after other workloads. |
| Reconnects with 10,000 watches | 11 | They took 43 ms in the median. ZooKeeper was not run. |

## Lulls

| Option | Why, or why not |
|---|---|
| Learn the usual time whenever the room is at its floor | Loops that share a store take each other's queues for its nature. As a first guess it gave a neighbour 200 ms for seconds. |
| A floor in proportion to the modest clients' own work | Not built. It does nothing while all clients are behind, and has no bound above half load. |
| Lulls alone, with no usual time | Less code, but `hot-keys` had a p99 of 346 ms in place of 83, since its short pipelines waited out each lull. With a target of 8 ms, a flood got a third of its rate. |
| **The usual time, until a lull finds better** | Every 3 s by the wall clock, all loops whose pipelines wait for longer than a lull hold them back for 280 ms. It costs such a backlog up to 9%. |

## What we left

- **The compiler.** In the 4 s after a server was killed, 60% of a survivor's CPU went on compiling about 250 methods again, since reconnects and backlogs take branches that never were taken.
  With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` that work fell by a third, and the recovery took the same 6 s.
- **A second reconnect.** A handshake that commits just as its client gives up makes the next one suspect, and a busy client is then hung up on once more. After a restart of all servers that befell 8 to 16% of the small cluster's clients.
- **The pace of a rebalance.** It moves 2% of the sessions a second, and a Java client pauses for half a second, which is just what a p99 sees. At 1.25%, twelve servers no longer evened out in a minute.
- **`CleanupQueue`'s own fair queue.** Its pace needs a queue ahead of the scheduler, and whichever queue that is decides the order. The scheduler has one level of turns, and this has three.

## Wrong guesses

- That a reconnect's two commits were its cost. Deciding an attach was 3% of a survivor's loops.
- That the 35 s for which a few clients stayed 15 s behind were the 12 ms target. They may have been, but a later run showed a like tail with the target at 100 ms: one server's only loop was saturated.
- That a backlog makes long batches. The main job's sessions mix reads of busy nodes with writes, so their batches stay under four calls. It still carried 35,000 writes a second, against 27,000 at the first rate that saturated.
