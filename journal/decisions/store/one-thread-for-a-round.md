# One thread for a round

2027-01-08 · current

## Problem

Three store nodes used nearly as many cores at 5,000 writes a second as at 50,000. A round passed through two threads for sockets, one for the order log, one for data, four shards and two for syncs. Each bundle also started a sync of its own on each
replica, and every message went through reflection. The aim is a third of the CPU. This is the first step, and does not get there.

## What was built

1. **The sockets, the order log and the data share `store-main`.** The order log acts once after all that has arrived, and not after each message. Messages that can change a role still take effect one by one.
   Each log is read at the start by the thread that syncs it (`Inbox`), so a node votes while it is still reading its sections.
2. **The main thread does the shards' work for up to a quarter of its time** (`Shards`). It keeps one account of that time, and each shard has a higher limit on it than the one before. So the shards go to their own threads one by one,
   and a flood of reads can hold up the order log for only 4 ms and one task. This replaces a rule by the size of one batch, which woke four threads for any round of over 2 kB.
3. **Sections are synced at most once a millisecond,** unless the last one has been ordered already, as it has for a client that is alone.
4. **The codec is compiled** (`RecordCompiler`). The records are still the only definition of the bytes, and the pinned bytes did not change.
5. A shard visits all its partitions every 10 ms, and not in every round. A few streams and buffers left the path of a round.

## Counts

`CostOfARoundTest` counts these in virtual time, for each entry of the order log. Each client sends about 1,000 transactions a second, and a sync takes 0.2 ms. The whole change in them is that of step 3.

| nodes, clients | syncs, before and after | `Held`, before and after | `Append` | `Synced` |
|---|---|---|---|---|
| 3, 4 | 10.2, 5.0 | 4.8, 1.3 | 2 | 5.9 |
| 3, 20 | 17.7, 6.0 | 9.8, 2.0 | 2 | 5.9 |
| 6, 20 | 32.2, 8.9 | 24.3, 4.9 | 5 | 14.7 |
| 12, 40 | 61.7, 15.0 | 53.6, 10.8 | 11 | 32.4 |

So the messages between nodes now grow only with the nodes. What still grows as servers times nodes begins at the servers, and was read from the code, not counted: a bundle goes to every replica of each set that it touches, and lookups to up to every node.
A server is also sent two pushes in each round, and polls three voters.

## Timings

One 32-core virtual machine ran three nodes, four servers and `bench fleet` with 12,000 sessions and 300,000 nodes, for 5 s a step. Old and new took turns. **Its host was crowded**, so the latencies prove little.
The first row says for how many seconds its cores waited for the host in each run.

| three runs each | old | new |
|---|---|---|
| Seconds stolen | 97, 324, 281 | 252, 173, 16 |
| 5,000 writes a second: the store's cores | not reached, 4.4, 5.0 | 2.5, not reached, 3.2 |
| Its threads' switches, thousands a second | not reached, 34, 49 | 10, not reached, 30 |
| Write p50, ms | not reached, 14, 11 | 24, not reached, 4.1 |
| 30,000: cores | 8.4, 5.2, 5.7 | 3.9, 3.5, 4.5 |
| Write p50, ms | 33, 21, 16 | 70, 63, 9.6 |
| 50,000, which saturated the machine in most runs: cores | 6.1, 5.3, 5.3 | 5.8, 5.2, 5.3 |
| Just after the load, with only the servers' ticks: cores | 1.17, 0.71, 0.62 | 0.59, 0.52, 0.57 |
| `bench store`, thousands a second | 414, 439, 403 | 234, 375, 438 |

That is a quarter to a third less CPU below saturation, and none at it. The two bad latencies may be the price of one busy thread on a crowded host, and need a quiet machine to settle. The run at 234,000 had an election.
We had no quiet machine for each step's own gain in time. In one profile of the new code the codec was about 5% of a node's CPU, leaving out the JIT compiler; it was 6 to 7% in profiles of 0.3, under another load.

On a second, far slower host `bench store` made 131, 171 and 207 thousand with the old code. The new made 110, 161 and 174, and with `store.front-loops=2` it made 142, 180 and 184. So one thread costs 6 to 16% of the peak.
We kept one as the default, since the main job runs out of cores first. Dealing links to a second thread only while the first is full would give both.

Later that day a quiet machine settled the latency, with 60,000 sessions at 44,324 writes a second. The store's CPU for a write was 159, 155 and 157 µs before the compiled codec, 143, 157 and 150 with it,
and 135, 133 and 130 with the rest. The write median was 10.6 to 12.0 ms before the one thread and 12.3 to 14.3 after, and the p99 24 to 31 and 22 to 28. [Those runs](../requests/first-cuts-in-the-request-path.md#what-each-gained) have the servers' too.

## Not chosen

| option | verdict |
|---|---|
| A beat, as the servers have ([patch](one-thread-for-a-round.patch)) | One run each, at 5,000 writes a second, before step 5. With step 3 in an early form and no beat: 3.5 cores, p50 4.8 ms. With only a beat of 0.3 ms: 3.3 and 5.6. With both, at 0.6 ms: 2.4 and 6.4. At 50,000 all took 4.2 to 4.4. It trades delay for CPU, and a lone write brings two packets at once, which counts as busy. |
| One thread for both logs' syncs | Not built. A commit's two syncs would each wait for one of the other log, which doubles its time on a slow disk. |
| A voter that is third to sync tells only the leader | Not built. It would save at most a sixth of `Synced` on three nodes. |
| Write the codec by hand | Not built. Each message would have two definitions. |

## Wrong guesses

- We expected wake-ups to be most of a round. The main thread still takes 0.7 of a core on each node at 5,000 writes a second, which is about 0.7 ms for a round. Its profile is flat, and sockets are about a fifth of it.
  A busy thread merely takes longer turns, so its share of a core says little about how full it is.
- An idle node is far from a twentieth of a core. With one server it took 0.09 on a crowded machine, and the JIT compiler as much again after a minute. No part is large: 60 ticks a second, gossip, and the server's own commits.
- Two tests failed once the simulator drew other numbers. On the old code they failed for 12 and 3 seeds of 20: one took a node's id for its number, and one reset both nodes of a zone and then expected one of them to be chosen.
