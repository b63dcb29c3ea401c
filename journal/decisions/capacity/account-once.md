# Account once: one account for a connection, and one scheduler for a loop

2027-01-08 · replaced in part by [Failures at the peak](../../measurements/failures-at-the-peak.md)

This replaces the mechanisms of [overload.md](overload.md) and [greedy-clients.md](greedy-clients.md), and keeps their lessons: bound bytes, never stop reading a socket, and give the work on locks its own room.
The design is in [one comment](../../../server/core/src/main/java/io/signalbox/server/flow/package-info.java).

## Problem

A review counted 28 budgets, pools, lanes, limiters and queues. Each had been added for one bug, and had a rule of its own. A request paid for most of them, in closures, claims and tasks, even when nothing waited.
And none was fair: writes waited in the order of their coming, so a flood of sets took a neighbour's p99 from 8 to 50 ms.

They also got in each other's way. Any backpressure stopped all loans for a second. So beside one client that set nodes of 300 kB, a pipeline of deletes took 8.5 s in place of 0.7.

## Options

Only the bold ones were built, and the first form of the room for ordinary work. The others were weighed on paper.

| question | option | why, or why not |
|---|---|---|
| Where does a write wait? | In the commit queue, as before. | Its client is not known there, and a forwarded write has already cost a trip. |
| | **At its session, before it is a batch.** | If its connection goes meanwhile, it is never started. |
| In what order? | Round robin. | A modest client waits for a whole round, and a huge request counts as much as a small one. |
| | **Start-time fair queueing, by bytes.** | It needs one number for each client that has ever waited. |
| How many rooms? | One for each class. | A store that cannot commit would stop the reads too. A room that is narrowed for a flood would throttle the main job. |
| | **One class, `Room`, with four for ordinary work:** reads and writes, single and pipelined. | Deadline work and bulk work have one each, in which a lane is a client with a share. |
| How large is the room for pipelines? | As for single calls, with a target of 100 ms. | This was the first form. A fair turn does not help against all that is already under way. |
| | Always a target of 12 ms. | It would slow a bulk load that harms nobody, and starve a backlog where the store is far away. |
| | A multiple of the least time lately seen. | Loops that share a store would take each other's queues for its nature, and raise their targets in turn. |
| | **Beside modest clients, 12 ms or twice their usual time.** | The usual time is measured only while nothing waits. There is always room for 10 MB a second. |
| When is less lent? | After any backpressure, as before. | See above. |
| | **As the room for pipelines fills.** | So only when work is really slow. |

## What each change gains

| change | before | after |
|---|---|---|
| Loans follow the room: commits for 64 checks of 16 kB nodes, beside a client that sets large nodes (`HeavyPipelineTest`) | over 4 | 2 |
| A room for pipelines: a small write beside 400 heavy pipelines on a link of 10 MB a second (the same class) | 11 s, and 4.5 s with the first form | under 3 s |
| Fair turns: a client that asks seldom, beside 20,000 that always ask, over a model store of 33,000 writes a second (`AccountTest`) | 600 ms, by arithmetic | under 25 ms |
| The careful target: a modest client beside 1,000 deep pipelines, over that store, which stays over 90% busy | 100 ms | under 25 ms |
| A target that follows the usual time: writes a second of a backlog beside modest clients, over a store that is 30 ms away and can take 50,000 | 24,000 | over 45,000 |

## On real processes

These are single runs on six cores of a crowded machine, which one store node, the servers and the generators shared. Heaps were 2 GB, and a server had two loops.

`bench greedy --only-together --seconds 4 --children 300000` passed on two servers. The honest p99 was 135 ms, and the longest wait 2.5 s.

**The aim of 25 ms beside a flood was missed there.** One `bench fleet` offered 160,000 sets a second from 1,000 sessions to one server, which carried 81,000. Another had 50 sessions, and made 200 writes a second.

| the modest clients' writes, in stretches of 6 s | p50, ms | p99, ms |
|---|---|---|
| alone | 2.3 | 6.0 |
| beside 40,000 sets a second, which were all carried | 11.0, 9.9 | 35, 17 |
| beside the flood | 18.6, 17.8, 14.8 | 81, 42, 39 |

The flood's own generator fell seconds behind, so it sent less than it offered. We did not run the old code in this way. The modest clients' reads had a p99 of 32 to 62 ms too, which suggests long turns of the loops, and not the store's queue. We did not trace that.
A loop must still read all that a flood sends, and nothing bounds that part of a turn.

## Wrong guesses

- We first charged a short write 8 kB, and let clients that were due fill a room twice over. That let 1,000 writes into a stuck store, where a test allows 544. The bound is now as it was.
- We took the old rule that an outage does not narrow the room for needless, since the room doubles in each round trip. The same test caught it as the first time. Now one stalled round trip counts for nothing, and a second in a row counts, so that a link which is swamped for seconds still narrows the room.
- With the pool for inboxes gone, decoded calls filled the memory for buffers, and an honest client was hung up on. A call weighs twice as much once decoded. So those who have calls piled up share what may be decoded, and that shrinks as the loop fills.
- Locks' cleanups first got seven eighths of the budget, to leave room for handshakes. With a budget of 4 MB they then missed a deadline. They have it all, and the class has an eighth more.
