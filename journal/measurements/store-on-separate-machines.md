# The store on separate machines

2027-01-04 · replaced by [the order log](../decisions/store/order-log.md)

## Problem

On one machine [the store](../decisions/store/store-design.md) had met its goal for rate. Its [other goals](../decisions/architecture/goals.md) were to scale out, to
fail over within a second and to ride out a slow disk, and only separate machines can show those. We measured them with
`bench store` in two series of runs on one afternoon. [A later entry](scaling-the-store.md) has newer figures for all of
them.

The store merges several Raft logs, called *lanes*, in rounds. A node that is no replica of a lane has that lane's
batches *relayed* to it. Every node runs the conflict check, or *resolver*, on every transaction.

The machines were virtual. Twelve of 4 cores ran the store, with heaps of 4 GB, or 2 GB for faults. Four or five of 8
cores ran the load, which used under 6 cores in all. A round trip took 1.0 to 1.4 ms, and a sync of 32 kB 0.7 to 1.3 ms.
Processors differed by up to 1.6 times among the store's machines. One pair of machines carried 100 to 330 MB/s, most
near 105, and the virtual network took up to 1.3 of a busy node's cores. Runs on 3 and 6 nodes often had a fault test
going on other machines.

The second series, whose headings say "again", had another twelve machines of the same kind, and four for the load. A
sync of 32 kB took 0.7 to 1.0 ms, and their processors differed by up to 1.4 times. Small stores ran side by side, on
machines of their own.

## Options

### Scaling out

The store was saturated for 8 s after a warm-up of 6 to 8 s, with one lane for every three nodes. The p99 is that of a
full queue, and not of a store with room to spare. Several figures in a cell are runs on one store.

| commit | nodes | in flight | thousands a second | p99, ms | false conflicts a million |
|---|---|---|---|---|---|
| 2b5aac6 | 3 | 16,000 | 216 / 207 / 197 | 152 / 137 / 184 | 15 / 14 / 66 |
| fd2ad81 | 3, other machines | 16,000 | 263 / 246 / 220 | 114 / 114 / 176 | 4 / 3 / 7 |
| fd2ad81 | 6, on those two sets | 32,000 | 327 / 321 / 337 | 175 / 220 / 201 | 15 / 14 / 46 |
| fd2ad81 | 12 | 64,000 | 582 / 584 / 592 | 281 / 217 / 194 | 279 / 309 / 285 |
| fd2ad81 | 24 on 12 machines, history checked | 32,000 | 316 | 262 | 34 |
| 658ed9a | 3, other machines | 16,000 | 259 | 121 | 6 |
| 658ed9a | 6, other machines | 32,000 | 353 | 201 | 21 |
| 658ed9a | 12 | 64,000 | 579 | 236 | 290 |

(The first five rows' builds were made just before those commits were rebased. They lack the later
prefetching of groups and pacing of checkpoints, which 658ed9a has.)

These were the steps on the way. Each has the changes above it, unless it says otherwise.

| change | nodes | in flight | thousands a second | p99, ms | false conflicts a million |
|---|---|---|---|---|---|
| c218ae8: batches of 1 MB | 3 | 12,000 | 101 | 165 | 11 |
| | 12 | 48,000 | 260 | over 1% failed | 15,838 |
| followers relay; batches of 4 MB | 12 | 24,000 | 261 | 492 | 28 |
| | 3 | 16,000 | 124 | 214 | 19 |
| 768 kB instead | 12 | 32,000 | 321 | about 215 | not noted |
| 1 MB instead | 3 | 8,000 | 107 | 127 | 12 |
| | 3, with three lanes | 16,000 | 160 | 212 | 6 |
| | 6 | 16,000 | 216 | 123 | 9 |
| the least busy lane; no page cache | 12 | 40,000 | 411 | 268 | 1,048 |
| a terse log; packed groups; 4 MB a round | 3 | 16,000 | 194 | 176 | 13 |
| | 6 | 24,000 | 311 | 146 | 523 |
| 2b5aac6 | 6 | 24,000 | 283 / 286 / 309 | 249 / 160 / 150 | 54 / 42 / 50 |
| twice the resolver's table | 6 | 40,000 | 327 | 236 | 100 |
| 8 MB a round (not kept) | 6 | 48,000 | 348 | 238 | 64 |

- **A lane waits for one pair of machines.** At first a 1 MB batch took 20 ms: 10 on the wire, 2.5 for each of two
  writes into the page cache, and then a sync and round trips. Each node had over a core idle.
- **Half of a leader's output was relaying,** at 12 nodes: leaders sent 120 to 144 MB/s, and followers 25 to 47. Now
  followers relay, and all send about the same. The price is that a frozen follower also holds up the nodes that it
  serves, for some 0.4 s.
- **Large batches help one lane and hurt four,** since a round passes whole from stage to stage. So the cap is on the
  round: 4 MB, shared among the lanes.
- **With lanes taken in rotation, the queue gathered in the slowest,** and commits had a p50 of 105 ms and a p90 of 360.
  A client now picks the lane where the fewest of its commits wait. This was not measured on its own.

The first doubling missed its goal. On three nodes the log's replicas are also the data's, so nothing is relayed, and a
transaction crosses between nodes twice. On six, three more nodes need its hashes and half of its mutations. Leaders
then had about one core of four idle, and a lane's rate fell from 200,000 or more to 165,000. The ratio was 2.0 earlier
in the day, but only because three nodes were slow; we kept the changes that made them fast. This series did not try
several batches of a lane under way at once, more lanes on 6 and 12 nodes, or sending a transaction to the lane whose
nodes hold its data.

### Scaling out again

The store was saturated for 7 s, with 16,000 transactions in flight for every three nodes. Figures are thousands a
second. Commas part different sets of machines, and strokes part runs on one store. Each row has the changes above it
that were kept.

| change | 3 nodes | 6 nodes | 12 nodes | kept |
|---|---|---|---|---|
| a lane for three nodes, as before | 257, 199 | 357 | | |
| 3 lanes; 4 lanes | | 403; 427 | | |
| a lane for each node, up to 8 | 294, 251 | 433 | 631 | yes |
| 12 lanes | | | 634 | no |
| the same, with 128,000 in flight | | | 730, but 1.3% false conflicts | no |
| the resolver prefetches its buckets | 282 (one lane: 184) | 451 | 783 | yes |
| a lane runs at most two batches ahead of the resolver | | | 668 | no |
| rounds of 2 MB; of 8 MB | | 426; 414 | | no |
| fewer frames for lookups (35a7c03, cc3f8ec) | | 502, 438 | 734 | yes |
| a commit goes to the lane that holds its data | 318, 296, 337, 289 | 537, 468 | 777 | yes |
| 6 lanes; 12 lanes | | | 737; 659 | no |
| a busy lane gathers for 6 to 13 ms | | 517, 447 | 726 (12 lanes) | no |
| **578e80a**, heaps of 4 GB instead of 3 | 310 / 319 / 287, 321 / 323 / 245, 282 / 269 / 253, 290 / 281 / 233 | 498 / 522 / 478, 444 / 449 / 487 | 692 / 751 / 750 | |

In the last row p99 was 99 to 281 ms on 3 nodes, 139 to 191 on 6 and 174 to 208 on 12, with at most 12, 24
and 399 false conflicts a million. Three nodes sagged in every third run, probably because earlier runs'
data filled their heaps. That flatters the 1.69.

- **A lane for each node** uses every pair of machines, and spreads the leaders' work. Had three nodes kept one lane,
  the first doubling would read about 2, but they too are faster with three.
- **The price is delay.** At 10,000 a second the p99 went from 8 or 9 ms to 12 or 14 on three nodes, and from 13 to 16
  on six. At 60,000 it went from 22 to 25 on three. On six it was 157 and then 80, in runs of 5 s on new stores, and 18
  to 30 in most seconds of longer runs. And losing any node now loses a leader.
- **On one machine lanes do not pay.** Three nodes on 8 cores did 269,000 with one lane (274,000 before this series) and
  251,000 with three. So `local up` keeps one for three nodes.
- **Every node judges every transaction,** and at 12 nodes that was a quarter of a node's profile, nearly all cache
  misses. Prefetching took the resolver's thread from 0.75 to 0.45 microseconds a transaction.
- **A commit in its data's lane** need not have its largest value relayed. Six nodes moved 15% fewer bytes for each
  transaction, and gained 7%. A client does this only under load, since it costs a frame for each lane.

Both doublings missed. Nodes were now 75 to 85% busy, and a third or more of that was the virtual network. Some work
does not shrink as nodes are added, since each hears every batch of every lane, and judges it. A node handled about
5,000 packets a second in a store of three, 8,000 in one of six, and 14,000 in one of twelve.

### Failover

Six nodes with two lanes carried 60,000 transactions a second, with the history checked. Each fault lasted 4 s. The
figure is the longest time that any client thread went without a commit.

| ms | before the day's disk and log changes | fd2ad81 |
|---|---|---|
| leader killed | 463, 528 | 479, 664 |
| leader frozen | 506, 440 | 516, 518 |
| follower killed | under 80 | 63 |
| follower frozen | under 80, twice | 163, 19, 10, 13 |

While a follower is frozen, the transactions that read from it wait up to about 0.5 s, though others
commit. Commits that were under way at a lost leader end as unknown.

A simulated fault (`FLIPPED_BIT_IN_CHECKPOINT`, seed 23) failed during this work, with no commit for
1 s: two candidates split the vote seven times. MicroRaft's random 100 ms is 10 ms of our time, which is
about one exchange of votes. Replicas' election timeouts are now 30 ms apart, and the case passes unchanged.

In the second series, at 60,000 a second with a lane for each node and the history checked, there was again no wrong
answer.

| longest gap, ms | killed | frozen |
|---|---|---|
| 3 nodes | 485, 440, 475 | 489, 436, 503 |
| 6 nodes | 469, 438 | 450, 395 |

One three-node store also had gaps of 225 and 426 ms some 12 s after a node's restart, which we cannot explain.

### A slow disk

We used the six nodes with two lanes, at the same rate. One disk was held to 900 operations a second, which took its
mean sync from 0.6 to 4.9 ms: eight times, in bursts. The store steers round a disk that it judges slow, and the
question was how to judge. Each figure is the p99 in ms over 12 s, from 3 s after a change.

| rule | before | leader's slow | between | follower's slow | after |
|---|---|---|---|---|---|
| disks judged by their median sync | 24 | **108** | 27 | **123** | 48 |
| by their mean | 22 | 21 | 18 | 18 | 27 |
| fd2ad81 | 26 | 18 | 20 | **91** | 22 |

A disk that is held to a rate is quick most times and then stalls for some 60 ms, so the median never saw it. With the
mean, the lane changed its leader within 1 s, and the p99 was 40 to 120 ms for the first 2 s. When the follower's disk
recovered in the second row, over 1% of that second's transactions failed, probably because nodes went back to its log
while it was far behind. A replica must now be up to date in order to relay, and it did not happen again.

We followed up the 91 with the same follower. At 900 operations the p99 was 22, and 19 to 26 second by second in another
trial. At 600 (twelve times slower) it was 21 to 24. At 1,300 (four times slower) it stayed at 54 to 74, because the
mean lay just about the threshold of three times the best disk plus 1 ms. **So a disk that stalls, but is on average
only a few times slower, was still used, and tripled the p99.** The 91 was probably such a case, but its syncs were not
recorded. We thought that the cure might be to judge a replica by how late it relays, and not by its disk.

### A slow disk again

A disk's mean sync is now taken **over time, not over syncs.** One that is quick thirty times and then stalls
for 60 ms has a mean of 2.5 ms by the count, but a transaction that arrives at a random moment finds it
stalled three times in four. By the arithmetic, a disk now counts as slow once it is stalled about a twentieth
of the time, and one stall alone is forgiven.

Each disk was held to a rate for 11 s, at 60,000 transactions a second. "Slower" is measured, by a separate
process that wrote and synced 32 kB at random moments. The other figures are each second's p99 in ms: the
median of the 6 s before, and the median and the worst from the third second on.

| store | whose disk | times slower | before | during | worst second |
|---|---|---|---|---|---|
| 6 nodes, 6 lanes | leader and follower at once | 38, 25, 38 | 20, 22, 19 | 23, 20, 20 | 65, 25, **failed** |
| | | 42, 40, 41 | 20, 21, 24 | 22, 25, 27 | 26, 28, **failed** |
| 3 nodes, 3 lanes | leader and follower at once | 62, 52, 27 | 21, 15, 19 | 26, 17, 14 | 43, 39, 146 |
| 6 nodes, 2 lanes | a leader's | 24, 28, 26 | 52, 17, 34 | 33, **34**, 24 | 101, 106, 151 |
| | a follower's | 24, 26, 24 | 23, 72, 38 | 22, 49, 48 | 41, 111, 129 |
| 3 nodes, 1 lane | the leader's | 10 | 12 | **19** | 116 |
| | a follower's | 36, 12 | 15, 15 | 15, 16 | 28, 29 |

- The first two seconds reached 40 to 240 ms, so a p99 over the whole 11 s would miss the goal.
- The store with two lanes had seconds of 50 to 370 ms with no disk slowed, so its rows say little.
- **In two seconds over 1% of transactions failed.** Commits stopped for up to 0.46 s, and 24,000 ended as unknown. Both
  times it was the same slow node, and once a neighbour lost its lane. While one replica is slow a lane needs both
  others, so a pause of that neighbour would explain it, but we did not find the cause. The same disk held slow for 66 s
  did not repeat it: the p99 was about 17 in the median second, 103 in the worst after the first two, and 27 over the
  whole run.
- In 16 earlier trials the measuring process had stopped, so we know only their rates, which were 750 to 3,500
  operations a second. The median second rose by under half in 15, and from 28 to 43 in one. Two were at the 1,300 that
  had tripled the p99 in the first series, and went from 25 to 22, and from 29 to 31. Every slowed leader gave up its
  lane.

### Faults with the history checked

We made one run of 225 s on `2b5aac6`. Six nodes carried 40,000 transactions a second, and beside them a recorded
history of 150,244 commits, 268,819 reads, 160,563 fresh versions and 23,698 watches. **There was no wrong answer.** Of
the recorded commits with unknown outcomes, 50 had been applied and 95 had not.

| fault | longest gap, ms |
|---|---|
| power lost on all six, restarted 2 s later | 5,997 |
| power lost on a leader | 524 |
| a leader cut off from the other nodes | 485 |
| a leader that hears but is not heard | 428 |
| a leader that is heard but hears nobody, clients included | 766 |
| one lane's nodes cut off from the other's for 5 s (the store must wait) | 5,833 |
| a leader paused for 7 s, and woken | 465 |
| a leader's wall clock an hour on, two back, one on | under 150 |
| a leader's disk full: it stopped with a plain message, and rejoined once there was room | 434 |
| a leader's machine destroyed, and replaced by an empty one, which led again 15 s after it started | 444 |

We did not try these faults on three nodes or at saturation, nor an old copy of a disk.

## Choice

On separate machines each node leads a lane, followers relay, a round holds at most 4 MB, and under load a commit goes
to the lane that holds its data. A disk is judged by its mean sync over time. This is where that ended (`578e80a`):

| goal | result | met |
|---|---|---|
| 3 to 6 nodes: 1.7 times the rate | 284,000 to 480,000: 1.69, or 1.60 without each store's third run | **no**, narrowly |
| 6 to 12 nodes: 1.7 times | 480,000 to 731,000: 1.52. It was 1.64 to 1.79 while 6 nodes were slower | **no** |
| 24 nodes serve | 316,000 a second, two nodes to a machine (first series) | yes |
| commits resume within 1 s | 0.50 s at worst, in 10 kills and freezes; 0.66 s in the first series' 16 | yes |
| a disk ten times slower: p99 up by under half | in the median second, in 9 trials of 9 with the default lanes, and 7 of 9 with fewer. Not in the first 2 s, and not in every later second | **mostly** |
| no wrong answer under faults | none | yes |

## Wrong guesses

- We thought that processors would be the limit.
- Then we thought that a machine could send only 100 MB/s, because the leader sent 104 and so did a test between two
  machines. The limit was for each pair, and one machine took in 600.
- Then we thought that TCP's congestion control caused it. Another algorithm gave the same times.
- We thought that 12 nodes lacked only lanes, and that fewer, larger batches would save enough packets to pay for the
  waiting.
- We ended by thinking that 1.7 takes a resolver that is divided among the nodes. [It did not](scaling-the-store.md).
