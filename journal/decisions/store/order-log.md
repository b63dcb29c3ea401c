# Replicas log the bytes, and one thin log orders them

2027-01-05 · current

## Problem

[The first store](store-design.md) merged several Raft logs, its *lanes*, into one order, so a commit waited for the slowest lane. These figures were
[given](../architecture/goals.md). At 150,000 writes a second the write p99 was 76 ms, where the target is 25. One node of six that was 30 ms slow took the *median* write from
27 to 71 ms, and 5% of lost packets on one took the p99 from 65 to 248. Four times the machines gave 2.1 times the rate. Nor could the nodes ever change.

## Options

The design came with measurements of a skeleton: the messages and syncs of each option, with no resolver, reads or garbage, and without the wait for the next send. They
are given too. Each cell is a commit's mean and p99 in ms, on crowded hosts with six data nodes unless it says otherwise.

| option | at 150,000 writes/s | one node 30 ms slow | at 900,000, on 12 nodes |
|---|---|---|---|
| Lanes, the real store beside the skeleton | mean of 27 to 29 | | |
| *Direct:* whole bundles go to the three nodes of one log | 13.0 / 34 | | It keeps one group's ceiling. |
| *Striped:* any three nodes log a bundle, and feed the rest | 11.9 / 31 | 26.4 / 59 | 35.4 / 214 |
| Replicas log their own bytes, and one thin log orders them | 12.8 / 35 | 13.6 / 34 | 16.1 / 41 |

We built the last, in `caba80f`. [docs/store.md](../../../store/builtin/README.md) describes it. **The last commit with lanes is `cda9034`.**

### The two real stores, side by side

We measured these on virtual machines as they came, on crowded hosts. A bare round trip took about 2 ms when idle and 3.5 under load, and some machines lost a quarter of
their CPU to neighbours. Each figure is one run, and none gave a wrong answer. Lanes are `c05ab9a`. `fleet` ran for 20 s a rate, on six store nodes of 8 cores and twenty servers of 4.
The new store's `fleet` figures are from the code of `3219b39`, just before it was committed, and include [the servers' new request path](../requests/two-trips.md).

| figure | lanes | order log | goal | verdict |
|---|---|---|---|---|
| `fleet` at 150,000: a commit as a server sees it, mean / p99 ms | 28 to 33 / 50 to 58 | 29 / 55 to 63 | 55% of lanes | **missed** |
| The same run: write p50 / p99 ms | 64 / 187 | 48 / 159 | | |
| The same run: read p50 / p99 ms | 33 / 133 | 22 / 109 | | |
| The same run: the store's CPU for a write | 93 µs | 91 µs | 50 | **missed** |
| `fleet` at 5,000: a commit's mean; write p50 / p99 ms | 13.2; 22 / 44 | 12.8; 20 / 32 | | |
| A lone transaction on three nodes, p50 / p99 ms | 9.8 / 14.5 | 7.0 / 10.2 | no slower | met |
| `bench store` on 3 nodes of 4 cores, transactions a second | 190,000 | 186,000 | no slower | about equal |
| On 6 nodes | 338,000 | 311,000 | 1.8 times that of 3 | **missed**: 1.7, and slower |
| On 12 nodes | 456,000 | 379,000 | 1.8 times that of 6 | **missed**: 1.2, and slower |

Then one node at a time was harmed for 11 s, or frozen for 4, under `fleet` at 100,000. The table has the write p99 of each second, in ms. It was usually 65 to 90.
We did not repeat this on lanes, whose given figures are above.

| fault | on another node | on the leader |
|---|---|---|
| 30 ms added to all that it sends | at most 92 | It handed over after 0.5 s. Up to 1,286 for 4 s, and then as usual. |
| 5% of its packets lost | at most 106 | It handed over after 3.2 s. At most 146. |
| Its disk held to 400 operations a second | at most 92, but for two seconds of 155 and 1,048 | It handed over within 1 s. At most 142. |
| Frozen | at most 115 | 417 and 469 in two trials, for two seconds each |
| Killed | not tried | 297, for one second |

So commits resume within half a second, and the p99 is back within 1.5 times its usual value after 3 to 5 s, where the goal is 3. The 1,048 came in a second when one server's
commits took three times as long as all the others'. In that second another server also lost touch with some of its clients, and its kernel counted 4,000 retransmission timeouts where its
neighbours had under a hundred. 699 clients reconnected ten seconds later, just as the leader was slowed, so that row may be worse for it. In virtual time, `FailoverTest` finds stalls of 28 ms for a killed
leader and 228 for a frozen one.

### Ten minutes at the user's rate

[Later runs](../../measurements/main-job-second-round.md) have their own entry.

On the same machines `6a10a78` acknowledged 149,762 of 150,000 writes a second for ten minutes, with no wrong answer and no expiry. **Its write p50 was 53 ms and its p99 877**, and its reads took 26 and 459. The p99 of
a typical second was 180 to 340 ms in seven of the ten minutes, 630 in the first, and 1,400 and 3,700 in the last two, when we had started 160 busy cores of other work that may have shared the hosts. We did not run lanes for
ten minutes there, so this cannot be set beside the first round's 77 ms, which was on quieter hosts.

That was the second try, after half a minute of warming up and with one server replaced, which had lost a quarter of its CPU to neighbours. **The first try began at the full rate on cold servers, and never recovered.** Two servers
kept backlogs of some 100,000 requests, the p99 stayed near 15 s, and we stopped it after three minutes. They [shed](../sessions/shedding.md) nobody, since that goes by how late a server's threads run. A later cold start, on 30 servers, went
the same way. We do not know whether the first round's code would have done better.

### Why the commit was no quicker at first

The skeleton promised half, and we got the same. A commit is five messages and two syncs in a row, which on this network is about 10 ms under load before any waiting. The real store adds the wait for the
client's next send and for the next round, up to 4 ms each, and about nine hand-overs between threads, each of which is slow on a crowded host. Lanes have fewer hops and one sync, and lose the difference by waiting for the slowest.
That account is from counting, not from a trace.

The first version was slower than lanes, with a mean of 38 to 42 ms and a p99 of 90. We tried these:

| change | result |
|---|---|
| Segments of the logs are filled with zeros ahead of time, or used again. | A sync takes 0.6 to 0.8 ms, in place of 1.6 to 2.0. Kept. |
| Rounds from 1 to 4 ms apart, and sends from 2 to 6 ms apart. | The mean was 33 to 36 ms in all cases, and the wider gaps cut packets by 30%. Both gaps now follow the time that a commit takes. |
| One subscription in place of two; no second try of a late read; a gap between syncs. | No change that we could measure. |

Packets are what these machines lack, and at only 5,000 writes a second the six store nodes still handled 880,000 a second. Every round was pushed to all three clients
of every server, though two of them seldom have anything under way.

### Tracing a commit

That account was partly wrong, so we timed every stage of a commit on every node. The settings changed every four seconds within one run, so that all of them met the same hosts. These hosts were quiet: a bare round
trip took 1.6 ms when idle, and about 3 under `fleet` at 150,000. The tracing was never committed. Each figure is a mean in ms, over 12 to 40 s.

| stage of a commit | before | after the changes below |
|---|---|---|
| Waiting for the client's next send | 1.8 | 1.5 |
| At the leader, from the headers' arrival until a majority holds the sections | 3.0 | 2.0 |
| Waiting for the next entry, and being judged | 1.7 | 1.0 |
| From the entry until the leader knows that it is committed | 4.2 | 3.5 |
| Applying it | 1.2 | 0.8 |
| The first and the last message, and the server's own threads | 5.8 | 4.4 |
| **The whole commit, as a server sees it** | **17.7** | **13.2** |
| The same on lanes, on the same machines | 17.5 | |

A sync took 0.4 ms, and a hand-over between a store node's threads 0.1. So neither is the cost. Five messages at 1.6 ms each are 8 of the 13 ms.

| change | result |
|---|---|
| `Rounds.before` divided one `Duration` by another, which goes through `BigDecimal`. Every read and every verdict came through it (`f865c70`). | A verdict takes 0.38 µs in place of 1.23, in a microbenchmark. It was a tenth of a node's time. |
| The leader no longer waits after an entry that was full, and entries are half as large. | At saturation it had judged for 19 ms at a time, and then idled for up to 4. |
| Clients that wait for nothing are not told of every round (`42015c1`). | A tenth fewer packets at the store, and 1.1 ms off a commit. |
| A busy client leaves half of an answer's time between sends, in place of a third. | With 2 ms between sends a commit took 14.1 ms in place of 15.0. With 0.7 ms it took 16.4, since more packets slow every message. |
| Entries 0.5 or 2 ms apart; one subscription in place of two. | No gain. |

| figure | lanes | order log | goal | |
|---|---|---|---|---|
| A commit's mean at 150,000, on the quiet hosts, ms | 17.5 | 13.2 | 55% of lanes | **missed**: 75% |
| The same on crowded hosts (`282166a`) | 57 | 35 | | **missed**: 61% |
| Commits that took over 32 ms on the quiet hosts | 0.6 to 2.2% | 0.2 to 0.5% | a p99 of 55% of lanes | not shown: lanes' histogram is too coarse |
| The store's CPU for a write, on quiet and on crowded hosts | 81 and 118 µs | 74 and 97 µs | 50 | **missed** |
| `bench store` on 3 nodes of 4 cores, transactions a second | 279,000 | 364,000 | no slower | met |
| On 6 nodes | 459,000 | 577,000 | 1.8 times that of 3 | **missed**: 1.6 |
| On 12 nodes | 600,000 | 717,000 | 1.8 times that of 6 | **missed**: 1.2 |

The runs of `bench store` had 40,000 transactions in flight and lasted 12 s. Lanes' runs on 3 and 12 nodes were cut short after 6 s, and so were not audited. Nearly half of the store's CPU goes into applying each write
on three nodes, which is mostly cache misses. The same runs gave 260,000, 426,000 and 516,000 before the first two changes.

A later [trace on one machine](../../measurements/cpu-of-a-write.md#where-a-writes-time-goes) took applying out of a commit's path. We did not measure that on separate machines, where the row above gives 0.8 ms as the most that it can save.

### The order log's own ceiling

Before those changes the resolver was the limit on 12 nodes, at about 520,000 transactions a second. We had missed that because it runs on whichever thread brings it work, so no one thread looked full. At 0.38 µs a verdict its
ceiling is now over two million a second, which is an estimate from the microbenchmark. The log itself carries about 35 bytes for a bundle of any size. We did not trace what holds 12 nodes to 717,000. The leader also holds data, on 4 cores,
and every client sends to every node, so the packets grow with the nodes.

## Choice

We kept the order log and deleted lanes. At first it was only level with them when all was well, and 8% and 17% slower at saturation on 6 and 12 nodes. Once tuned, its commit takes 61 to 75% of their time, and it carries a fifth
to a third more at every size. That is short of the half that was asked for, which five messages on this network do not allow. [On one machine](../../measurements/cpu-of-a-write.md#the-last-run), where a message costs little time and much CPU, it is still the slower.
The alternative was to keep lanes, and add aligned rounds and the pushed reply. We did not build that, since it would mend neither of the two things that a user meets first. One slow node no longer slows
everybody, and [the nodes can change](layout.md) while the store serves. The price is a store of 15,000 lines in place of 10,000, with [a Raft of our own](consensus.md).

### The log stops at a bound

The order log is in every node's heap, and may be trimmed only as far as most replicas of every partition have checkpointed. So at first it grew without limit while a replica set lacked a majority:
by 140 MB a day from idle entries alone (calculated), and faster with writes to the other sets. These options were decided by argument.

| option | verdict |
|---|---|
| Trim it anyway. | The replicas that come back could not replay their sections, which may be the only copies. |
| Keep the old part on disk only. | That fills the disk instead, and every reader of the log would have to wait for reads. |
| Refuse writes, but go on with idle entries. | It is slower, and still has no bound. |
| **The leader appends nothing but layouts.** | Servers cannot write without every set in any case. Reads go on. |

The bound is on the part that no checkpoint covers, since counts keep entries for ten seconds *of the log's own time*, which then stands still. The leader tells clients that nobody leads, because their
sections could not be trimmed either. It tells the replicas that it is full, which makes a checkpoint due whatever their own sizes. A node that hears the leader but not most of some set trims as far as the leader has.

## Wrong guesses

**That the store handled 880,000 packets a second at a light load.** We had added up three network devices that each packet passes through. It was a third of that.

**That hand-overs between threads, and the design's ceiling, were the trouble.** We reasoned about both for hours. One trace and one profile then found a division.

**That the skeleton's halving would carry over.** It had no gaps between sends, no threads but one and no reads competing for the network.

**That a benchmark's keys do not matter.** The first runs of `bench store` gave about 155,000, 200,000 and 169,000 on 3, 6 and 12 nodes, and filled the heaps. Its keys began with the byte that now marks the
partition which every node holds, so all the load was on one thread of each.

**That a log could start a new file when it needed one.** That cost three more syncs, and commits stalled on slow disks. The next file is now made ahead of time.

**That one checksum tells a record from junk.** A file that is used again has 64 MB of junk after its last record, and recovery tries every byte of it for proof of damage. A review worked out that a sound log
would be called damaged once in some hundreds of restarts. Both of a record's checksums must now match.

**That the leader could forget a bundle once it was answered.** A later bundle may still depend on it, and was then told, wrongly, that its predecessor had failed.

**That two nodes' pushes could be merged freely.** A tail took entries from a quick node and then a watermark from a slow one, which hid entries that had been trimmed in between. The review found that too, and no simulated run had.
