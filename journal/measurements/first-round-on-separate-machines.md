# The first round, measured on separate machines

2027-01-04 · replaced by [version 0.2's results](results-of-version-0.2.md)

This page is a record and not a decision. It has the runs of [the main job](../decisions/testing/main-job-and-target.md), `fleet`, on version 0.1, scored against [the first round's goals](../decisions/architecture/goals.md).
That version's store had [several Raft logs](../decisions/store/store-design.md), called *lanes*. The raw results behind the plots were not kept.

On 128 cores, with default settings, Signalbox acknowledged **149,900 of 150,000 writes a second for half an
hour**, and 272,000 at most. **Its p99 was 77 ms in the first ten minutes, and the target is 25.** On these machines it
met that target at no rate from 5,000 up. Nor did ZooKeeper on earlier ones of the same kind, where it saturated at
11,000 to 18,000. No run gave a wrong answer, and no live session expired.

The commit is `f300184` unless another is given. **Each figure is one run**, unless several are shown.

| goal | result | verdict |
|---|---|---|
| 150,000 writes a second for ten minutes | 149,918; the rest were refused | met |
| p99 of 25 ms for writes and reads | 77 and 51 | **missed**, 3 and 2 times over |
| p99 of 100 ms from write to event | 77; then 101 and 121, as the hosts grew crowded | met, in the first ten minutes |
| four times the machines, 3.2 times the rate | 2.1 times | **missed** |
| 500,000 writes a second | 319,000, on 256 cores | **missed** |
| a store node lost: writes resume in 1 s, no connection drops | 0.36 to 0.57 s, none | met |
| p99 back within 5 s, after a kill | 2 to 4 s at 150,000; 7 s at 220,000 | met at the target |
| after a freeze of 5 s | 8 s at 150,000, which is 3 after it woke; 11 s at 220,000 | **missed** |
| a server lost: its sessions served within 5 s | about 2 s | met |
| a restarted store node serves within 30 s | 20 and 21 s at 150,000; 40 s at 220,000 | met at the target |
| nobody expires in a rolling restart | nobody, at 100,000; but p99 was seconds | met |
| 50,000 writes with 500,000 reads, the same p99 | the rates, with p99 of 95 and 67 | **missed** |
| 90% of the peak at twice the peak | 94% | met |
| heap and disk flat for 30 minutes | the live heap rose 2% in the last 20, and not in the last 10; the disk's peaks grew by a seventh | nearly |

## The machines

Virtual AMD EPYC machines with 4 GB a core, on shared hosts: **six store nodes of 8 cores and twenty servers
of 4**, and twenty more of 3 cores for the load. We chose these 46 among 62, leaving out the slowest and most crowded.
A sync took 0.8 to 1.3 ms, and their processors differed by up to 1.5 times. Linux had CUBIC, and huge pages for shared
memory. Every server's metrics were scraped each second or two. A *second set* of the same shape, 46 among 54, had
slower servers.

**Their network is the main fact.** It passes through one thread on each machine, and takes 1.4 to 1.9 of that
machine's cores. A bare round trip took 1.2 ms at 5,000 writes a second. During the first ten minutes it took 1.8, and 5
at p99. **These machines were better than those of `246143f`**, whose round trip was 3.5 ms at the same rate. So only part
of the gain since then, from a p99 of 322 ms and a peak of 177,000, is the code's.

    # every machine: cluster.name, store.nodes, store.dir, server.host=0.0.0.0, cluster.allow-plaintext=true
    bin/signalbox store  --config signalbox.properties
    bin/signalbox server --config signalbox.properties

    # every load machine: --listen on the first, --join on the others; a new cluster for each run
    export SIGNALBOX_JAVA_OPTS='-Xms4g -Xmx4g -XX:+AlwaysPreTouch'
    fleet="bin/signalbox bench fleet --connect $SERVERS --machines 20 --join $FIRST --threads 2 --fan-out 2 --strict --keep"
    $fleet --rate 150000,150000,150000 --seconds 600 --warmup-seconds 25
    $fleet --rate 90000,5000,20000,60000,100000,150000,200000,240000,280000 --overload 2 --seconds 8 --warmup-seconds 5
    $fleet --rate 50000 --reads-per-write 10 --seconds 25 --warmup-seconds 20
    $fleet --rate 150000 --seconds 160 --warmup-seconds 35    # with faults

## Half an hour

![Writes and their latency over thirty minutes](plots/separate-half-hour.svg)

It was one run in three stages. Between them the generator waits for its last answers, and warms up again.

| minutes | writes a second | write p50, ms | write p99 | read p99 | to event p99 | write p99, worst second | bare round trip |
|---|---|---|---|---|---|---|---|
| 0 to 10 | 149,918 | 28 | 77 | 51 | 77 | 233 | 1.8 |
| 10 to 20 | 149,885 | 34 | 99 | 68 | 101 | 1,065 | 2.1 |
| 20 to 30 | 149,908 | 37 | 121 | 82 | 121 | 950 | 2.2 |

With the writes came 267,000 reads and 78,000 events a second. Of the writes 0.06% were refused, as a lost
conditional set is. The final audit found exactly the 252,979,321 versions that had been acknowledged. The generator's own lag was 1.3 to
1.9 ms at p99. A write cost **75 us of CPU in the store and 139 in the servers**, or 460 with everything else on their
machines, mostly the network.

The rise in p99 is probably the hosts', and partly our doing: from minute 17 the second set ran beside this one.
The hosts took 0.09, 0.18 and 0.26 of a core from a store node, while the CPU for a write grew by 4%. The
rise had begun before minute 17, though, and this run cannot rule out a cause of our own. Lanes also changed
leader some 60 times with no fault, most going to a neighbour and back within 10 s. That looks like the steering
round a slow disk, but we did not confirm it.

| MB, in each five minutes; the mean of the nodes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| a store node's live heap, at major collections | 2,009 | 2,144 | 2,200 | 2,209 | 2,240 | 2,241 |
| its resident memory, most | 10,389 | 10,407 | 10,412 | 10,424 | 10,420 | 10,420 |
| its disk, least | 1,812 | 2,284 | 2,322 | 2,308 | 2,417 | 2,296 |
| its disk, most | 3,086 | 3,354 | 3,176 | 3,430 | 3,416 | 3,812 |
| a server's live heap | 45 | 47 | 47 | 48 | 49 | 49 |
| its resident memory, most | 1,858 | 1,859 | 1,860 | 1,862 | 1,864 | 1,865 |

"Live" is the collector's own count (`-Xlog:gc+heap`). The disk comes back to the same level after each checkpoint.
Its highest on any node was 4,103. Half an hour cannot tell a server's last 2 MB from a slow leak.

## The curve, and overload

![Rate and latency against the offered rate](plots/separate-rates.svg)

| system | offered | acknowledged | write p50, ms | write p99 | read p99 | to event p99 | CPU a write, us |
|---|---|---|---|---|---|---|---|
| Signalbox | 5,000 | 5,014 | 13 | 26 | 22 | 24 | 2,420 |
| | 20,000 | 20,026 | 18 | 39 | 27 | 35 | 820 |
| | 60,000 | 59,847 | 21 | 47 | 30 | 47 | 420 |
| | 100,000 | 99,919 | 24 | 50 | 34 | 52 | 280 |
| | 150,000 | 149,821 | 33 | 83 | 57 | 82 | 240 |
| | 200,000 | 199,812 | 53 | 168 | 123 | 170 | 200 |
| | 240,000 | 239,544 | 91 | 395 | 313 | 383 | 190 |
| | 280,000 | 272,138 | 168 | 1,352 | 1,032 | 1,278 | 190 |
| | 350,000 | 266,039 | 1,212 | failed | 5,702 | 5,964 | 210 |
| | 544,276 | 256,965 | 5,997 | failed | failed | 12,321 | 230 |
| ZooKeeper 3.9.6, on five of the store machines of `246143f` | 5,000 | 4,998 | 9.2 | 48 | 20 | 55 | 1,520 |
| | 10,000 | 9,369 | 14 | 4,424 | 2,703 | 3,670 | 1,260 |
| | 15,000 | 10,854 | 1,835 | 11,731 | 9,306 | 10,289 | 990 |
| ZooKeeper, on a still earlier set | 10,000 | 10,037 | 11 | 71 | 20 | 64 | 860 |
| | 20,000 | 17,624 | 477 | 9,110 | 7,111 | 8,061 | 610 |
| baseline `d4d98f1`, on that set, 128 cores | 5,000 | 4,980 | | 811 | 30 | 3,080 | 2,590 |
| | 20,000 | 15,363 | | failed | failed | 25,428 | 1,250 |

Signalbox's first rate, 90,000, only warmed it up: its write p99 was 66. ZooKeeper and the baseline were not run again.
ZooKeeper was `bin/zookeeper-reference up --hosts ... --heap 12g`, without `--strict` or `--fan-out`.

The overload lasted 13 s, and kept **94% of the peak**. No connection was lost, and `connections.overrun` stayed at zero. A
server's live heap grew from 40 MB to 151 at most. The generator left 2.2 million requests unsent, as it does with a backlog past 5 s.

**Reads.** 50,008 writes and 540,003 reads a second had p99 of 95 and 67 ms, and 89 to the event. A lone
client's read took 5.6 ms and its write 13.5, at the median, just after that run. ZooKeeper's, on the earliest set, took
1.2 and 4.8, and a read after a `sync` 2.8.

**Why the latency misses.** No machine's processors are more than about two thirds busy. A write is a
read, a commit and a read, behind the client's own round trip. A commit waits for every lane, and so for
the slowest of six machines:

| mean ms, as a server sees it | bare round trip (median) | read | fresh version | commit |
|---|---|---|---|---|
| at 5,000 | 1.2 | 2.0 | 2.8 | 7.7 |
| at 150,000, in the first ten minutes | 1.8 | 4.5 | 5.7 | 15 |

So even an idle write takes eleven round trips' time, and the load doubles that. Sending the second read along with the
commit [was built and removed](../decisions/requests/reading-ahead.md): it saved a tenth. To try next: a network whose round trip
stays well under a millisecond, which we did not have, and a commit that waits only for the lanes that could precede it.

## Faults

![Writes and their latency under faults](plots/separate-faults.svg)

A pause is the longest time in which none of five more sessions, each setting a node over and over, had an answer.
A store node was frozen for 5 s. Then another was killed, and started 10 s later. Last, a server was killed.

| figure | at 150,000 | at 150,000, on `ed6f499` | at 220,000, four fifths of the peak |
|---|---|---|---|
| write p99 in a usual second, ms | 65 | 75 | 250 |
| **a store node frozen**: pause, ms | 494 | 358 | 403 |
| p99 | 672, then 143 to 239; back after 8 s | hidden: see below | 893, and 1,589 once it woke; back after 11 s |
| **a store node killed**: pause, ms | 432 | 565 | 411 |
| p99 | 590; back after 2 s | 705; back after 4 s | 934; back after 7 s |
| it serves again, from its start | 20 s | 21 s | 40 s |
| p99 meanwhile, worst second | 264 | 249 | 365, and 643 soon after |
| **a server killed**: its 3,004 sessions are all connected again | within 2.2 s | 2.3 s | 1.9 s |
| p99 | 379; back after 2 s | 401; back after 3 s | 864; back after 4 s |
| other connections dropped; sessions expired; wrong answers | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |

"Back" is to within half as much again as usual: it never was 25 ms. Why a frozen node costs more than a dead one was not
looked into. `ed6f499` differs only in [how a file is closed](../bugs/bugs.md), and its run was 80 s. That run began with
a p99 of 7 to 10 s, which had built up before any fault and lasted until 22 s, past the freeze. The host was taking 1.8 of one
server's 4 cores, and the median write stayed under 40 ms. **One starved server sets the p99**, since its clients stay with it.

**A rolling restart.** On the second set, at 100,000, we stopped **every store node and every server** with `SIGTERM`
and started it again: a store node every 45 s, and beside that a server every 10 s. It acknowledged 99,724 a second. Nobody
expired and no answer was wrong. Store nodes served again after 5 to 12 s. But **write p99 was 2.2 s over the run**, from 80 ms
before it, and in 12 of its 290 seconds over 1% failed. Clients go to any other server and stay there, so the last servers to be stopped
held up to 8,000 sessions instead of 3,000, and twice the p99 fell from seconds just as such a server was stopped. They ended with
between 5,274 and none. Nothing evens that out, which is the thing to try next. At 150,000 a roll was run only on `246143f`,
which it overloaded, though nobody expired.

On `246143f`, at 100,000, one disk held to 900 operations a second for 13 s left p99 at 93 to 120 ms, from about 100.

## Scaling out

![Rate and latency on 64, 128 and 256 cores](plots/separate-scale.svg)

| store nodes + servers | cores | highest rate, first set | second set | against 64 cores | `bench store`, thousands a second: nodes of 8 cores | of 4 cores |
|---|---|---|---|---|---|---|
| 3 + 10 | 64 | 156,978 / 161,404 | 143,194 / 141,061 | | 362 / 353 / 355 | 265 / 251 / 257 |
| 6 + 20 | 128 | 272,138 | 242,989 | 1.7 times | 677 / 667 / 708 | 455 / 459 / 443 |
| 12 + 40 | 256 | 319,031, on both | | **2.1 times** | 1,152 / 1,133 / 1,266 | 690 / 746 / 722 |

The 64 cores are the two halves of a set, side by side, and the ratios are of means. Every size had the same sessions and
nodes, a load machine for each server, and stages of 8 s. Half of the first set held 140,000 with a p99 of 196 ms, and 80,000 with 37.

**Three nodes need more than 8 GB of disk at such rates.** Their directories reached 7.3 to 7.9 GB, and one node filled its disk and
stopped, with a plain message, as the stage that gave 161,404 was ending. The other two went on, and the audit passed.

`bench store` is `25ae4f6`, on other machines, with 16,000 in flight for every three nodes. Against a goal of 1.7, its
doublings give **1.92 and 1.73 on nodes of 8 cores**, and 1.76 and **1.59** on nodes of 4. Commits resumed within 0.61 s of
each of 16 kills and freezes, but once stopped for 1.02 s after a frozen node had woken. One disk 9 to 21 times slower
raised p99 by a quarter at most. [The journal](scaling-the-store.md) has the runs, and 24 nodes.

**What stops `fleet`** on 64 and 128 cores is the servers' network: each passes 60,000 to 70,000 packets a second each way, which is
[all that it can](../decisions/requests/packets.md). On 256 it passes 35,000, and most machines are under 70% busy. There the limit seems to
be the wait for the slowest of twelve lanes. One or two store nodes were on crowded hosts, and a commit took 30 ms at 120,000
writes a second, against 15 at 150,000 on six nodes. Waiting then feeds itself. At the peak 5% of writes met a conflict, and a
server took in 4.4 kB for each write, against 2.3 at 150,000 on 128 cores, probably [as set records](../decisions/capacity/overload.md). We took no profile
there. To try next: the narrower wait above, and one owner for all of a hot node's sets.

**A million writes a second and 500,000 sessions, on paper.** At 200 us a write that is 200 cores, so about 400 with
room for failures, on a network that costs no cores. Sessions need 10 GB in all, and 26 servers' worth of
sockets. Four things would have to change:

- Every store node judges every transaction, on one thread, which took 1.0 to 1.2 us a write here. That ends short of
  a million, so the resolver must be divided by hash.
- The log is some 600 MB/s compressed, or 38 MB/s for each of the sixteen lanes that there can be. That needs a
  10 Gbit network, on which fewer lanes would do.
- Every serving loop reads the shared feed, which was 90 bytes a write with 48 loops and grows with them. It must
  be read once for each server, and there must be more than 256 feeds.
- The hottest node would take over 20,000 sets a second, and the set records that they read grow with the square of
  that. Its sets must all pass through one owner.

The bottlenecks on the way here: [packets](../decisions/requests/packets.md), [bytes](../decisions/requests/packets.md#bytes),
[lanes that waited](../decisions/store/pipelined-lanes.md), [the slowest machine](../decisions/requests/packets.md#the-slowest-machine),
[a growing heap](../decisions/operations/launcher.md#the-heap), [overload](../decisions/capacity/overload.md) and
[the store's own scaling](scaling-the-store.md).
