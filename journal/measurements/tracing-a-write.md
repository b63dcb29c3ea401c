# Tracing a write, and taking turns in step

2027-01-08 · current

## Problem

At 85,000 writes a second a write's median was 17 ms, with ten of 32 cores idle. [Halving the waits that we knew of](../decisions/requests/a-longer-beat.md#shorter-waits-tried-again) had taken only 3 ms off.

## The trace

[The patch](tracing-a-write.patch) times each stage, and switches each option below in a running cluster. Six clusters ran the full main job on an AMD EPYC of 32 cores. A figure is **one stage of 5 s**.

| Mean ms, at 85,000 | As it was (a noisy host) | All options but the last two |
|---|---|---|
| A write's read waits to be sent | 1.4 | 0.6 |
| and is at the store | 2.2 | 1.2 |
| and waits for its loop | 1.1 | 0.8 |
| Its commit waits to be sent | 1.9 | 0.9 |
| until most replicas hold it | 4.0 | 1.4 |
| until the next entry | 1.7 | 0.9 |
| until that has committed | 2.3 | 1.4 |
| the rest of its time at the store | 2.8 | 1.1 |
| and waits for its loop | 1.1 | 0.8 |
| **A set, within the server** | **19.9** | **9.5** |

Nothing hidden was at work. Under 3% of reads needed a second pass, and hardly any write waited for the watermark. Each stage costs half its period in waiting, **and then the time to work through the whole batch**, which we had not counted.
A loop's calls also waited behind its eighty sends to clients, and a store node's sockets behind a millisecond of applying.

## Options

| Each row adds to the one above, unless it says otherwise | Write p50, ms | p99 | Servers' + store's µs |
|---|---|---|---|
| As it was | 21.2, 17.4 | 47, 27 | 119 + 68, 105 + 56 |
| Sections are synced without a gap | 19.2 (beside the 21.2) | 45 | 117 + 68 |
| A turn's calls leave before its sends | 20.2 (the same cluster) | 40 | 124 + 70 |
| The last loop to end its turn sets off the packet | 17.8 (the same) | 34 | 122 + 72 |
| All loops of the machine are in step, and the leader makes an entry once every server is in it | 13.7 (the same), 13.9 | 28, 28 | 115 + 65, 112 + 68 |
| The main thread applies no batch over 16 kB | 13.2, 11.8 | 25, 20 | 110 + 68, 108 + 70 |
| That, with only each server's own loops in step | 11.2 | 19 | 110 + 66 |
| That, with none in step | 12.3 | 20 | 109 + 70 |
| That, with a beat of 1, 1.5 or 3 ms | 11.6, 11.4, 13.8 | 22, 21, 23 | 126 + 74, 116 + 71, 108 + 65 |
| *Instead:* only the first and the 16 kB | 15.4 | 23 | 108 + 67 |
| *Instead of keeping step:* each loop's calls are sent at once, and entries are 1.5 ms apart | 12.5, 10.8 | 28, 19 | 118 + 71, 118 + 73 |

Five other stages had a p99 of 122 to 1,221 ms, most with several times the usual compiling. Most followed a switch to code that had not run before. A log of deoptimisations shows the same at a server's first backlog.

## Choice

- A turn ends with its calls, and then its sends (`Loop.executeLast`).
- A server's loops keep the longest beat in step, and the last to end its turn sets off the packet. Sending each loop's calls at once is as quick, but costs 13 µs, and triples the packets.
- Entries are at most 2 ms apart. That is within 0.2 ms of a leader that counts the servers, and needs no new rule.
- Sections gather for at most 1 ms. That keeps the syncs from growing with the servers.
- The main thread leaves batches over 16 kB to the shards.

## Threads, once more

With [a cheaper store](../decisions/store/a-cheaper-store.md), the tail comes from loops that are too full to take a burst of events. Each row is one cluster of `bfcf4fcf`, with stages of 5 s.

| Loops in a server; shards; generator's threads | Write p99 at 100,000, twice | at 110,000 | Store's µs |
|---|---|---|---|
| 3; 4; 8 | 40, 85 | 89 | 49, 50 |
| 3; 2; 8 | 36, 48 | 38 | 47, 47 |
| 4; 2; 8 | 27, 39 | 49 | 45, 46 |
| **4; 2; 12** | 27, 23 | 42 | 47, 47 |

So `local up` now gives a server a loop for each core of its share, and a store node a shard for every two. The last three rows carried 135,000, with a p99 of 317 to 668 ms.

## Wrong guesses

**That servers must be in step with each other,** by their wall clocks. It gained nothing.

**That the pacer could count the loops that have posted since the last send.** Once a send has fallen between two loops, it stays there, and all the others wait a whole beat. A test found that. It now asks whether any loop is in its turn.

**That nothing runs between a turn's last tasks and its rest.** Sockets that had waited in line did, and what they left could then wait for a second. The last tasks now run after them too.
