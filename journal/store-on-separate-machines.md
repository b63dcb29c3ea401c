# The store on separate machines

All figures here were measured with `bench store`, on one afternoon.

| target | result | met |
|---|---|---|
| 3 to 6 nodes: 1.7 times the rate | 1.35 to 1.6 | **no** |
| 6 to 12 nodes: 1.7 times | 1.79 over three runs, 1.64 in a later single one | borderline |
| 24 nodes serve | 316,000 a second, two nodes to a machine | yes |
| commits resume within 1 s | 0.66 s at worst, in 16 kills and freezes | yes |
| a leader's disk ten times slower: p99 up by under half | no rise, after the first 2 s | yes |
| a follower's | no rise in four trials, 4.6 times in one | **not always** |
| no wrong answer under faults | none | yes |

**The machines** were virtual: twelve with 4 cores for the store (heaps of 4 GB, or 2 GB for faults),
and four or five with 8 cores for the load, which used under 6 cores in all. A round trip took 1.0 to
1.4 ms, and a sync of 32 kB 0.7 to 1.3 ms. Processors differed by up to 1.6 times among the store's
machines. One pair of machines carried 100 to 330 MB/s, most near 105, and the virtual network took up
to 1.3 of a busy node's cores. Runs on 3 and 6 nodes often had a fault test going on other machines.

## Scaling out

Saturated, 8 s after a warm-up of 6 to 8 s, with one lane for every three nodes. The p99 is that of a full
queue, not of a store with room to spare. Several figures in a cell are runs on one store.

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

The steps on the way, each with the changes above it unless it says otherwise:

| change | nodes | in flight | thousands a second | p99, ms | false conflicts a million |
|---|---|---|---|---|---|
| c218ae8: batches of 1 MB | 3 | 12,000 | 101 | 165 | 11 |
| | 12 | 48,000 | 260 | over 1% failed | 15,838 |
| feeds from followers; batches of 4 MB | 12 | 24,000 | 261 | 492 | 28 |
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

- **A lane waits for one pair of machines.** At first a 1 MB batch took 20 ms: 10 on the wire, 2.5 for
  each of two writes into the page cache, then a sync and round trips. Each node had over a core idle.
- **Half of a leader's output was feeds,** at 12 nodes: leaders sent 120 to 144 MB/s, followers 25 to
  47. Now followers feed, and all send about the same. The price is that a frozen follower also holds
  up the nodes that it feeds, for some 0.4 s.
- **Large batches help one lane and hurt four,** since a round passes whole from stage to stage. So the
  cap is on the round: 4 MB, shared among the lanes.
- **With lanes taken in rotation, the queue gathered in the slowest** (commits: p50 105 ms, p90 360). A
  client now picks the lane where the fewest of its commits wait. This was not measured on its own.

**Why the first doubling misses.** On three nodes the log's replicas are also the data's, so nothing
is fed: a transaction crosses between nodes twice. On six, three more nodes need its hashes and half of
its mutations. Leaders then had about one core of four idle, and a lane's rate fell from 200,000 or more
to 165,000. The ratio was 2.0 earlier in the day, but only because three nodes were slow; we kept the
changes that made them fast. Not tried: several batches of a lane under way at once; more lanes on 6 and
12 nodes; sending a transaction to the lane whose nodes hold its data.

**Wrong guesses.** That processors would be the limit. Then that a machine could send only 100 MB/s,
because the leader sent 104 and so did a test between two machines: the limit was for each pair, and one
machine took in 600. Then that TCP's congestion control caused it: another gave the same times.

## Failover

Six nodes, two lanes, 60,000 transactions a second, history checked. Each fault lasted 4 s. The figure
is the longest time that any client thread went without a commit.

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

## A slow disk

The same store and rate. One disk was held to 900 operations a second, which took its mean sync from 0.6
to 4.9 ms: eight times, in bursts. Each figure is the p99 in ms over 12 s, from 3 s after a change.

| | before | leader's slow | between | follower's slow | after |
|---|---|---|---|---|---|
| disks judged by their median sync | 24 | **108** | 27 | **123** | 48 |
| by their mean | 22 | 21 | 18 | 18 | 27 |
| fd2ad81 | 26 | 18 | 20 | **91** | 22 |

A disk that is held to a rate is quick most times and then stalls for some 60 ms, so the median never
saw it. With the mean, the lane changed its leader within 1 s, and p99 was 40 to 120 ms for the first 2 s.
When the follower's disk recovered in the second row, over 1% of that second's transactions failed,
probably because nodes went back to its log while it was far behind. A feed must now be up to date, and
it did not happen again.

The 91 was followed up with the same follower. At 900 operations p99 was 22, and 19 to 26 a second in
another trial; at 600 (twelve times slower) 21 to 24. At 1,300 (four times slower) it stayed at 54 to 74,
because the mean lay just about the threshold of three times the best disk plus 1 ms. **So a disk that
stalls, but is on average only a few times slower, is still used, and triples p99.** The 91 was probably
such a case, but its syncs were not recorded. The cure is probably to judge a replica by how long its
feed is delayed, not by its disk.

## Faults with the history checked

One run of 225 s on 2b5aac6: six nodes, 40,000 transactions a second, and beside them a recorded history
of 150,244 commits, 268,819 reads, 160,563 fresh versions and 23,698 watches. **No wrong answer.** Of the
recorded commits with unknown outcomes, 50 had been applied and 95 had not.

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

Not tried here: these faults on three nodes or at saturation, and an old copy of a disk.
