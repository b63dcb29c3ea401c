# Twice the nodes, 1.7 times the rate

2027-01-04 · replaced by [the order log](../decisions/store/order-log.md)

## Problem

[The goal](../decisions/architecture/goals.md) was that twice the store nodes give 1.7 times the rate. `bench store` gained only 1.45 and 1.41
times from 3 to 6 to 12 nodes. At `f54c07c`, on nodes of 4 cores, the rates were 210, 350 and 460 thousand a second, and
the store spent 48, 53 and 75 µs on a transaction.

[The store](../decisions/store/store-design.md) merges several Raft logs, called *lanes*, in rounds. A node that is no replica of a lane
has that lane's batches *relayed* to it, cut down to the conflict hashes and its own partitions' mutations. Every node
runs the conflict check, or *resolver*, on every transaction. We had [blamed
that](../decisions/store/pipelined-lanes.md#what-does-not-shrink-as-nodes-are-added), and expected to have to divide it. Measuring first
showed that it was the smallest part.

## Options

Five things held twelve nodes back.

- **Four nodes of twelve led no lane,** since a versionstamp had room for eight. They had 150 to 200% of a core idle,
  and the busiest leaders under 50. The lane now has one more bit of the versionstamp, and the position one less.
- **A leader cut each batch down for each of nine nodes,** walking the whole batch each time, and compressed each
  result. That was 11% of its process. And each thread for data walked every transaction to find its own. A batch is now
  laid out as all the hashes and then a section for each partition, so relaying is a few copies, and is not compressed.
- **Rounds came every few milliseconds though a commit took 110,** and each costs a node a packet from every lane. A
  busy lane now waits a third of what its verdicts take (`Cadence`), which gives about 70 rounds a second at saturation.
- **Many commits missed the lane whose replicas hold their data.** A client compared that lane with its least busy one,
  which had often just been answered. Compared with the mean, a node took in 147 bytes for each transaction instead
  of 182.
- **Half of the packets that were left were the clients',** since each send went to every node. A busy client's commits
  now wait up to three sends for lookups to the same node.

| thousands a second on twelve nodes; single runs unless several are given | 4 cores | 8 cores |
|---|---|---|
| before | 460 | |
| more lanes, the new layout and fewer rounds | 668 | |
| and the mean lane, on better machines (`0f830c5`) | 669 / 625 / 653 | |
| clients' gaps of up to 8 ms (`3ff782b`, removed by `25ae4f6`) | 697 / 695 | 1,063 / 1,090 / 1,057 |
| commits wait for lookups instead | 753 / 702 | 1,099 / 1,137 / 1,102 |
| with the wide gaps: a sixth, a third, a half of a verdict's time | 679, 775, 725 | |
| with the wide gaps: no compression at all | 783 | |

Runs differ by 7% with nothing changed. Two more options were not built. A resolver divided by hash would cost every
commit another exchange between all nodes. Letting followers relay a batch as soon as they and the leader have synced
would save a commit half a round trip, but a fresh read version would then have to wait for what the leader has not yet
seen committed.

## Choice

We made those five changes (`25ae4f6`), and the code grew by about 170 lines. Raft's appends stay compressed, since the
main job [needs that](../decisions/requests/packets.md#bytes). The main job did not lose. On six nodes and ten servers of 4 cores, with 20,000
sessions, its write p99 at 5,000, 30,000 and 60,000 a second went from 43, 83 and 253 ms to 42, 82 and 196, and its
highest rate from 74,000 to 84,000. Those are single runs, without the last change.

These are thousands of transactions a second at saturation. The three runs took the sizes in turn.

| nodes of | 3 nodes | 6 nodes | 12 nodes | 3 to 6 | 6 to 12 | met |
|---|---|---|---|---|---|---|
| 8 cores | 362 / 353 / 355 | 677 / 667 / 708 | 1,152 / 1,133 / 1,266 | 1.92 | 1.73 | yes, narrowly |
| 4 cores | 265 / 251 / 257 | 455 / 459 / 443 | 690 / 746 / 722 | 1.76 | **1.59** | the first only |
| 2 cores, one run, just after `0f830c5` | 113 | 174 | 214 | **1.54** | **1.23** | **no** |

The 1.73 is 1.70, 1.70 and 1.79 run by run, so another hour could miss. The commit before (`3ff782b`) gave 1.85
and 1.69 on the same machines. On 2 cores the compiler was still busy after 30 s, and our script cut
short the last second of the two larger sizes.

Each run had new stores with default settings, on the same twelve virtual machines: four stores of three side by
side, or two of six, and the figure is their mean. The twelve of 4 cores were chosen among 24; the others
were taken as they came. Every three nodes had 16,000 in flight, from two load machines of 4 cores with two threads
each. `--sessions` was 64,000, and 10 s were measured after 15 or 20. A sync took 0.9 to 2.2 ms, and processors
differed by a factor of two. False conflicts were at most 11, 25 and 223 in a million, and p99 62 to 91 ms on 8 cores.

**24 nodes,** half of 8 cores and half of 4, did 1,266,000 with the load of twelve, and 1,099,000 with the history
checked, which kept every rule.

A round still waits for the slowest lane, and then for the resolver. On the slowest machine that we timed, the first
took 17 to 20 ms at either size. The second took 13 ms with its queue on twelve nodes, and 7 on six. A node still gets
31 bytes of each transaction that is not its own, and spends 0.4 µs on it, which is half a core at 1.2 million. That one
thread ends near 2.5 million.

### Faults again

We struck nodes of 4 cores at 60,000 a second, with the history checked, and there was no wrong answer.

| longest gap between commits, ms | killed | frozen for 4 s |
|---|---|---|
| 3 nodes | 438, 483 | 610, 524, 442 |
| 6 nodes | 569, 434, 432, 473, 469 | 491, 549, 268, 475, 465, and under 100 for one that led no lane |

**Twice commits stopped again soon after a frozen node had woken: for 410 ms, and for 1,020.** In the longer case the
node had been given its lane back, lost it, and won it again. The same machine did that a minute later with no
fault at all, for 540 ms, so it may have been the machine. We did not find the cause.

One disk was then held to a rate for 14 s. "Slower" is a separate process's mean sync. The figures are p99 in ms:

| store | times slower | before | during | worst second |
|---|---|---|---|---|
| 3 nodes, over 15 s that include the onset | 17, 9, 21 | 27, 23, 19 | 26, 18, 24 | 37, 29, 35 |
| 6 nodes, the median second | 10, 14, 15 | 23, 24, 22 | 27, 25, 25 | 85, 42, 40 |

The 540 ms above began just before the first of those six-node trials, and is left out of it. An earlier set on six
nodes had a disk that took 10 ms by itself. Slowing a second disk of the same lane took p99 from 32 to 57 and 53,
since a commit then has to wait for one of them.

## Wrong guesses

- We thought that another node's transaction cost 110 bytes. The rest of that figure was Raft's appends, and the relayed
  mutations of commits that had missed their lane.
- We thought that the resolver waited for memory. A table sixteen times smaller was no faster.
- We thought that it would gain from having no branches. A sketch was 30% faster, and the real one slower.
