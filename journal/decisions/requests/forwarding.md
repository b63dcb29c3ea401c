# Forward every write, or only contended ones?

2027-01-04 · current, and a slow owner now [withdraws](a-slow-owner-withdraws.md)

## Problem

Optimistic commits give a contended node one write in each round trip, so its writers must meet at one event loop, its
*owner*. [The starting design](../architecture/starting-design.md) left open whether other writes should go to an owner too. That would
end their conflicts, but add a hop.

## Options

We built three. Commit `658ed9a` holds the losers, as the setting `trial.forwarding`, and `bin/trial`, which ran the
comparison.

- **Marked.** A write runs where its session is, until a conflict marks the node as contended.
- **All.** Every write goes to the owner of its first path, which for a create or a delete is the parent's. The owner
  commits each path's writes in groups. Marks remain, since a multi has several owners.
- **Pooled.** The same, but the owner also groups unrelated paths, in 128 pools. Under "marked", unrelated writes share
  transactions on their own server, so this gives the other side the same chance.

A cache at the owner was not built. Each write had to read its session's state anyway, so a cache would save bytes but
no round trip.

### How all three trade-offs were measured

One 32-core machine carried three store nodes, four servers of four event loops, and the load. Every run had a fresh
cluster, and the variants took turns. To fit 23 runs in 25 minutes, the main job, `fleet`, had **half its sessions and a
fifteenth of its nodes**: 30,000 and 200,000, with 2 + 3 s at each rate. The machine's host was busy, and the same
variant differs by a fifth in rate and twofold in p99. So latencies are high, and only large differences count. No run
gave a wrong answer.

One trial before them did: the kept variants on `cd277fa`, with 60,000 sessions and 300,000 nodes, overloaded at 40,000
writes a second. The script threw its text away. It was very likely [the benchmark's own
mistake](../../bugs/testing/a-false-wrong-answer.md).

### Figures

Each row is a run of `fleet`. A p99 is that of writes / reads / a write to its event, in ms. Cores are those of store
nodes + servers.

| variant | at 15,000: p99 | cores | at 30,000: p99 | cores | of 60,000: acknowledged | cores |
|---|---|---|---|---|---|---|
| marked | 76 / 49 / 79 | 7.2+6.8 | 211 / 145 / 210 | 8.0+9.4 | 45,100 | 10.8+10.1 |
| marked | 37 / 25 / 40 | 8.4+7.8 | 117 / 81 / 118 | 9.4+9.9 | 52,600 | 11.1+10.9 |
| marked | 52 / 37 / 61 | 8.8+8.0 | 198 / 139 / 203 | 9.5+10.6 | 43,400 | 12.0+11.2 |
| all | 241 / 139 / 225 | 7.8+8.6 | 259 / 188 / 256 | 7.6+11.1 | 40,400 | 10.1+10.9 |
| all | 70 / 40 / 81 | 7.7+8.7 | 119 / 83 / 122 | 8.8+10.9 | 49,600 | 10.6+12.1 |
| all | 80 / 45 / 78 | 7.7+8.8 | 97 / 68 / 98 | 8.7+10.5 | 51,400 | 10.8+11.5 |
| pooled | 54 / 27 / 57 | 7.6+8.3 | 189 / 106 / 194 | 8.8+10.8 | 33,400 | 9.2+11.9 |
| pooled | 130 / 50 / 127 | 7.7+9.2 | 299 / 191 / 301 | 8.5+11.3 | 29,500 | 10.2+12.3 |
| pooled | 64 / 32 / 65 | 7.3+7.9 | 191 / 121 / 195 | 8.2+10.1 | 30,400 | 9.3+11.6 |

The other workloads had three runs of 1 + 2 s each, at full size:

| figure | marked | all | pooled |
|---|---|---|---|
| `storm`, thousand sequential creates a second | 37.8, 36.7, 35.2 | 17.9, 20.1, 17.6 | 19.0, 18.2, 18.6 |
| its p99 | 142, 142, 157 | 172, 151, 171 | 155, 170, 167 |
| its cores | 4.9+4.8, 5.5+4.5, 5.6+4.6 | 2.8+2.4, 2.7+2.3, 2.6+2.2 | 2.5+2.2, 2.9+2.2, 3.1+2.2 |
| `hot-keys`, thousand sets a second | 147, 157, 152 | 91, 122, 133 | 126, 123, 113 |
| its p99 | 79, 73, 75 | 136, 113, 96 | 93, 100, 101 |
| its cores | 9.4+5.4, 9.2+5.7, 10.4+5.8 | 7.6+7.4, 9.2+8.4, 9.6+8.5 | 9.1+7.4, 8.9+7.8, 7.8+7.4 |
| `pipeline`, thousand writes a second | 186, 176, 198 | 150, 165, 147 | 138, 152, 145 |
| its p99 | 29, 28, 23 | 32, 31, 40 | 52, 33, 36 |
| its cores | 3.1+1.9, 3.1+1.9, 3.2+1.9 | 2.6+1.9, 2.4+2.0, 2.5+2.0 | 2.4+1.7, 2.6+2.0, 2.4+1.9 |

All variants passed 300 seeds of the simulator. The losers failed a few of the layer's tests: those that count forwards,
marks or attempts, or that stage a race between writes which now share a queue.

## Choice

**Only writes to marked nodes are forwarded.** On `fleet` the extra hop moves most of a core from the store to the
servers, and gains nothing. It is worse on the three workloads that it was meant to help. The storm's rate halves, with
half the CPU. The likely reason is that its deletes, which conflict with nothing, now queue at the one loop that owns
the parent.

### When a slow server is the owner

Each server decides for itself who owns a node, and passes over a peer that is silent for 400 ms. A chaos run of `f3ea0d0` showed the flaw in that. A server was losing 8% of its packets, so
the others chose the next in rank, while it still took itself for the owner. Of two owners the slower loses every conflict. Its clients' writes waited for as long as the fault lasted, 12.5 s in a
reproduction, and their watch events waited behind them. The checker reported that as a breach of *event-first*, which allows an idle client's event 5 s.

A batch that an owner gives up on, while the store is committing, now goes to the next in rank. If its own server was that owner, and reaches no other or has to give up a second time, it hangs up, so that the client moves.
In virtual time, with 450 ms added to all that the owner sends, its clients' longest wait fell from 13.1 s, the length of the fault, to under 5 s (`ContentionTest`).

Seed 3750 of `858db11` then showed a second flaw. On slow disks and links a contended write took longer than those 400 ms, so every owner seemed silent. One batch went from server to server 16 times in 7 s, and its copies
conflicted with everybody else's. We first let the timeout follow the time that batches take, as TCP's does (`23e2815`). Each timeout on the way up still made a second owner, and a write waited 7 s in the test. Now a peer that has been
quiet for 200 ms is greeted again, and is passed over only if it does not answer that. The cost is that an owner which has lost only the store keeps its batches until it is no longer a member. In virtual time that takes 1.5 s, and 3.4 s if its store is 700 ms slow, where both took 0.4.

`ae1a1bf` passed over only the batch's own server. An independent check showed that a slow owner then starved the clients of healthy servers for a whole fault of 12 s. Now they wait 2.8 s.

## Wrong guesses

- We thought that two owners at once would cost only some conflicts. That holds only if they are equally fast.
- We thought that forwarding everything would be simpler and end conflicts. Multis still need marks, so it removes no
  code. And since [sets stopped conflicting](hot-keys.md), there is little left to end.
- We thought that pools would win at saturation, by making fewer transactions. They lost a third. A pool has one
  transaction in flight, and any one conflict aborts all of it.
