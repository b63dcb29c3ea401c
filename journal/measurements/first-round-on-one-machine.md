# The first round, measured on one machine

2027-01-04 · replaced by [version 0.2's results](results-of-version-0.2.md)

This page is a record and not a decision. It has every run of version 0.1 on one machine, scored against [the first round's goals](../decisions/architecture/goals.md). `fleet` is
[the main job](../decisions/testing/main-job-and-target.md), and [the words](../words.md) has the other workloads. The raw results behind its plots were not kept.

On one machine that also carries the load, Signalbox kept `fleet` within its latency targets up to **30,000,
40,000 and 50,000 writes a second** in three runs, and acknowledged 78,000 to 90,000 at most. ZooKeeper kept them
up to 5,000, and saturated at 10,300 to 11,400. **The goal, five times that within the targets, is missed: it is
2.9 to 4.4 times.** That is `fa07a90`: the [runs of later code](#later-code) at full size fell on a crowded host.
[On separate machines](#on-separate-machines) the latency targets are missed too. We also ran
[five workloads that hurt ZooKeeper at scale](#the-failures-that-bite-at-scale). They met their goals, except that two figures were each missed in one run of three. A lone client
waits up to twice as long as with ZooKeeper.

![Write latency against the offered rate, on one machine](plots/one-machine.svg)

The machine was a virtual one on a shared host: 32 AMD EPYC cores, 125 GB, one disk, JDK 25. All nodes and the
generator shared it, over loopback, with fsync. Signalbox had three store nodes and four servers, with the defaults
of `local up`. The systems took turns, on a fresh cluster each time. Runs are shown in order, and
[the spoilt ones](#runs-that-the-host-spoilt) apart. **None reported a wrong answer or an expired live session.**
[The benchmark's guide](../../testing/bench/README.md) explains the workloads. `failed` means over 1% refused or unanswered.

## The main job

Commit `fa07a90`, against five servers of ZooKeeper 3.9.6. 60,000 sessions, 3 million nodes. The targets for p99
are 25 ms for writes and reads, and 100 ms from write to event. Signalbox's first rate only warms it up: its write
p99 there was 60 / 12 / 11.

    fleet='fleet --threads 3 --keep --rate'
    bin/measure signalbox "$fleet 25000,20000,30000,40000,50000,65000,90000 --seconds 20 --warmup-seconds 2"
    bin/measure zookeeper --servers 5 "$fleet 3000,5000,8000,10000,12000,15000 --seconds 6 --warmup-seconds 3"

| offered | acknowledged | write p99, ms | read p99 | to event p99 | CPU a write, us | targets |
|---|---|---|---|---|---|---|
| 20,000 | 19,978 / 20,061 / 20,003 | 11 / 9.5 / 8.2 | 11 / 8.7 / 7.3 | 15 / 11 / 8.5 | 690 / 700 / 710 | met |
| 30,000 | 29,955 / 30,000 / 29,954 | 14 / 15 / 11 | 12 / 11 / 9.3 | 15 / 16 / 12 | 500 / 520 / 520 | met |
| 40,000 | 39,866 / 39,994 / 39,885 | 31 / 18 / 16 | 23 / 14 / 13 | 32 / 19 / 17 | 410 / 410 / 430 | **missed** once |
| 50,000 | 49,956 / 49,976 / 50,069 | 53 / 42 / 22 | 39 / 32 / 15 | 54 / 42 / 21 | 340 / 340 / 360 | **missed** twice |
| 65,000 | 64,962 / 65,066 / 64,972 | 198 / 147 / 41 | 159 / 120 / 30 | 193 / 147 / 41 | 290 / 290 / 290 | **missed** |
| 90,000 | 77,930 / 87,440 / 89,823 | failed / failed / 377 | 4,260 / 1,647 / 309 | 4,850 / 2,023 / 360 | 280 / 240 / 240 | **missed** |
| ZooKeeper, 3,000 | 2,983 / 3,011 / 3,023 | 16 / 10 / 13 | 4.5 / 4.5 / 4.6 | 13 / 9.0 / 13 | 3,390 / 3,320 / 3,440 | met |
| ZooKeeper, 5,000 | 4,982 / 5,004 / 4,974 | 16 / 14 / 13 | 14 / 5.2 / 3.9 | 16 / 13 / 13 | 2,590 / 2,620 / 2,510 | met |
| ZooKeeper, 8,000 | 8,016 / 7,982 / 8,019 | 33 / 49 / 32 | 24 / 31 / 18 | 31 / 49 / 29 | 1,950 / 2,070 / 1,930 | **missed** |
| ZooKeeper, 10,000 | 10,446 / 9,606 / 10,032 | 537 / 729 / 90 | 157 / 422 / 41 | 537 / 729 / 93 | 1,600 / 1,770 / 1,610 | **missed** |
| ZooKeeper, 12,000 | 10,511 / 10,263 / 11,421 | 1,843 / 2,163 / 1,393 | 1,294 / 1,556 / 971 | 1,835 / 2,163 / 1,393 | 1,660 / 1,700 / 1,520 | **missed** |
| ZooKeeper, 15,000 | not reached twice / 10,902 | 5,112 | 3,654 | 4,981 | 1,530 | **missed** |
| baseline, 10,000 | 10,058 / 10,028 / 10,042 | 58 / 25 / 54 | 15 / 10 / 17 | 255 / 119 / 239 | 1,550 / 1,590 / 1,440 | **missed** |
| baseline, 20,000 | 17,957 / 18,863 / 18,441 | failed / 8,847 / failed | failed / 4,784 / failed | 12,911 / 7,799 / 9,241 | 1,040 / 1,090 / 1,100 | **missed** |
| baseline, 30,000 | not reached / 21,934 / 22,450 | failed | failed | - / 24,773 / 28,443 | - / 890 / 910 | **missed** |

![Writes acknowledged against the offered rate](plots/one-machine-rate.svg)

- **The miss.** Five times ZooKeeper's saturation is 51,000 to 57,000. At 50,000 the nodes use 17 to 18 cores, two
  fifths of them in the store, and the generator over 5. The generator's own lag counts against the service: its p99
  was 14 / 12 / 3.4 ms there, 116 / 81 / 11 at 65,000, and 250 or more at 90,000. Threads that wait for a core are
  the likely cause of both, which a generator on a machine of its own would show.
- **Runs differ.** The host took 99, 13 and 2 core-seconds away from Signalbox's three runs, and the more it took, the slower the run was.
- After two spoilt attempts we tested the host before starting these three pairs, and passed over one crowded host.
- CPU is that of all nodes while measuring, with a write's reads and events.
- Each of Signalbox's runs took in a checkpoint and the trimming of its log. A store node's directory reached 5.5 GB.
- ZooKeeper needs four servers to hold 60,000 sessions here. Four saturated at 8,000 in one earlier run, so five
  were used. Its reads may be stale, and at saturation over 20,000 in 6 s were.
- The [baseline](baseline.md) is `d4d98f1` on three store nodes. It was run earlier, in stages of 8 s, with
  8 GB heaps and eight generator threads for these twelve. On *one* store node it kept the targets up to 10,000.

**A greedy session** with 5,000 requests in flight (`--greedy 5000 --rate 25000,30000 --seconds 10`, one run) got
17,000 writes and as many reads a second. The others kept their 30,000, at a p99 of 14, 12 and 15 ms, much as
without it. That meets the goal.

### Later code

`f300184` has a [cheaper store and generator](../decisions/requests/cold-memory.md), and [keeps off one core](the-interrupted-core.md).
The same commands, with rates from 25,000 to 90,000 for 15 s each, met a crowded host: each of the six runs waited 240 to
613 core-seconds for it. **Neither system kept the targets at any rate.** No answer was wrong, and nobody expired.

| figure | Signalbox | ZooKeeper |
|---|---|---|
| most writes a second | 48,464 / 69,376 / 48,985 | 3,271 / 3,708 / 3,823 |
| write p99 at 30,000, or ZooKeeper's at 3,000, ms | 67 / 54 / 64 | 1,172 / 1,311 / 754 |
| at 40,000 | 311 / 193 / 346 | |
| a store node restarts, straight after the overload, s (goal 30) | **41 / 31 / 42** | |

With a million nodes, in stages of 8 s on a quiet host, the change that became `2c9c3ad` had a write p99 of 22 / 25 / 16 ms
at 40,000, 36 / 42 / 20 at 50,000, and 129 / 101 / 34 at 60,000. So **a gain over `fa07a90` is not shown.**
[Why it stops there](a-full-machine.md).

One server of three loops, with 15,000 sessions, peaked at 41,570 and kept **85%** of that when offered twice as much
(`7faa445`, `--overload 2`, one run). The goal is 90%.

## A lone client

Commit `f300184`, against three ZooKeeper servers. One request at a time, for 2 s of each kind, in the runs of
[the five failures](#the-failures-that-bite-at-scale). Signalbox's reads are always fresh, and ZooKeeper's only after a `sync`.

| ms | Signalbox, median | p99 | ZooKeeper, median | p99 |
|---|---|---|---|---|
| read | 0.49 / 0.59 / 0.48 | 1.7 / 1.9 / 1.4 | 0.44 / 0.28 / 0.34 | 2.3 / 0.73 / 1.9 |
| `sync` and read | 0.47 / 0.54 / 0.43 | 1.5 / 1.8 / 1.3 | 0.45 / 0.32 / 0.47 | 0.90 / 0.54 / 1.2 |
| write | 1.6 / 1.7 / 1.6 | 3.7 / 4.6 / 3.3 | 1.1 / 0.75 / 0.95 | 1.8 / 1.1 / 1.4 |

## Memory and restart

    bin/measure signalbox --heap 4g 'heap: idle --keep' restart

| figure | measured | goal | verdict |
|---|---|---|---|
| live heap for a node, in each copy, bytes | 555 | 1,000 | met |
| for an idle session, in the whole cluster | 5,806; with `fleet`'s 12 watches 19,630 | 20,000 | met |
| a store node with 3 million nodes restarts and serves, s | 15.4 | 30 | met |
| heap and disk flat for 30 minutes | not run on one machine | | not shown |

That is [one run](../decisions/testing/measuring-overload-and-memory.md), on the older `45f2201`. A repeat on `3e300a5`, with
default heaps, overran its time limit on a crowded host, and only its last figures were kept. They agree: with all
nodes, sessions and watches a store node held 1,915 MB and a server 147, a watch took 1,147 bytes, and the restart 14.2 s.

## The store alone

Commit `ed6f499`, three nodes, saturated by 16,000 transactions in flight. Six runs, each on a fresh cluster. None
waited more than 4 core-seconds for the host, or gave a wrong answer.

    bin/signalbox local up --dir D --stores 3 --servers 0
    key() { sed -n "s/^$1=//p" D/signalbox.properties; }
    bin/signalbox bench store --connect "$(key store.nodes)" --cluster "$(key cluster.name)" \
      --seconds 8 --warmup-seconds 8 --keep

| figure | measured | goal | verdict |
|---|---|---|---|
| transactions a second | 527,278 / 542,656 / 525,706 / 541,028 / 553,912 / 560,614 | 300,000 | met |
| false conflicts in a million | 7 / 8 / 10 / 6 / 6 / 6 | under 1,000 | met |
| p99, ms | 50 / 46 / 46 / 47 / 46 / 44 | | |

No thread went more than 39 ms without a commit, so two collector threads a node kept up. The earlier `f5daf1a` made
643,644 / 656,386 / 656,220 in runs of 20 s. The two were not run side by side, so we don't know whether the code,
the machine or the shorter runs lost that sixth.
[Scaling and failover on separate machines](store-on-separate-machines.md) have their own entry.

## The failures that bite at scale

Commit `f300184`, against three servers of ZooKeeper 3.9.6, whose first run waited 224 core-seconds for the host.
The others waited 8 to 73. The first two workloads only
warm the cluster up. The rack's timeout is 8 s, not 18, to save time. The baseline's column is the median from its own
entry, which had less warm-up.

**Bystanders now have a generator thread of their own**, against both systems but not in the baseline's column. That
[lowered Signalbox's figures for them by itself](../decisions/watches/herd.md), by half or more.

    warm='--seconds 2 --warmup-seconds 2 --keep' brief='--seconds 6 --warmup-seconds 3 --keep'
    rack='rack-loss --timeout-ms 8000 --keep' herd='herd --rounds 7 --warmup-rounds 3 --keep'
    runs=("hot-keys $warm" "storm $warm" "pipeline $brief" "storm $brief" "$herd" "$rack" "hot-keys $brief"
      'lone --seconds 2 --warmup-seconds 1 --keep')
    bin/measure zookeeper "${runs[@]}"
    bin/measure signalbox "${runs[@]}" "$rack --sessions 1 --ephemerals 100000" \
      "$herd --aba --watch both --move 0.3" "pause: storm $brief" "kill: storm $brief" "kill: $rack"

| times in ms | Signalbox | ZooKeeper | baseline | goal | verdict |
|---|---|---|---|---|---|
| **rack loss**: last gone after the timeout | 2,441 / 2,425 / 2,408 | 3,195 / 2,785 / 3,260 | 2,605 | 3,000 | met |
| gone before the timeout | 0 / 0 / 0 | 0 / 0 / 0 | 0 | 0 | met |
| bystanders' write p99 | 90 / 87 / 76 | 1,294 / 1,270 / 1,229 | 557 | 100 | met |
| last gone, a server killed in mid-cleanup | 3,211 / 3,244 / 3,195 | | | 5,000 | met |
| bystanders' write p99 then, its clients included | 832 / 860 / 860 | | | | |
| **100,000 ephemerals**: last gone | 2,654 / 2,490 / 3,211 | not run: its servers exit | 3,588 | 3,000 | **missed** once |
| bystanders' write p99 | 17 / 18 / 26 | | 14 | 100 | met |
| largest transaction of any workload, MB | 1.17 / 1.17 / 1.13 | | | far below 10 | met |
| **herd**: last event, median round | 70 / 65 / 61 | 96 / 86 / 95 | 138 | below ZooKeeper | met |
| worst round | 76 / 74 / 74 | 113 / 99 / 111 | 156 | below ZooKeeper | met |
| last listing, median round | 123 / 97 / 109 | 277 / 210 / 244 | 198 | below ZooKeeper | met |
| worst round | 134 / 108 / 123 | 303 / 238 / 285 | 219 | below ZooKeeper | met |
| bystanders' write p99 | 33 / 30 / 29 | 166 / 118 / 143 | 94 | 50 | met |
| **herd with moves** and A-B-A: last event, median round | 251 / 313 / 246 | | | | |
| last listing | 259 / 342 / 268 | | | | |
| bystanders' write p99 | 38 / 54 / 37 | | | 50 | **missed** once |
| **storm**: sequential creates a second | 76,497 / 73,742 / 76,002 | 36,559 / 40,550 / 39,972 | 10,649 | 1.5 times | met: 1.8 to 2.1 |
| write p99 | 59 / 61 / 58 | 92 / 89 / 86 | 1,909 | | |
| attempts for each committed transaction | 1.001 / 1.001 / 1.001 | | | 1.1 | met |
| longest pause, owner killed | 194 / 229 / 235 | | | 1,000 | met |
| longest pause, owner frozen for 3 s | 501 / 476 / 409 | | | 1,000 | met |
| **hot keys**: sets a second | 347,684 / 339,108 / 348,816 | 84,005 / 92,928 / 83,665 | 3,049 | twice | met: 3.6 to 4.2 |
| set p99 | 35 / 39 / 34 | 149 / 151 / 166 | 8,028 | | |
| a conditional set's worst wait | 77 / 91 / 74 | 256 / 175 / 199 | 7,963 | no starving | met |
| a multi's worst wait | 58 / 70 / 45 | 159 / 172 / 200 | 8,094 | no starving | met |
| **pipeline**: writes a second | 194,809 / 230,994 / 254,405 | 19,920 / 21,433 / 22,706 | 168,251 | as fast | met: 10 to 11 times |
| write p99 | 25 / 21 / 18 | 205 / 202 / 157 | 39 | | |

- In the herd's 42,000 moves a run, no event was lost, repeated or out of order.
- A crowded change writes 7 keys, however many watch. That is [counted in a test](../decisions/watches/herd.md), not here.
- [How the storm came to meet its goal](../decisions/requests/sequential-storm.md). Its attempts are over all the servers'
  transactions, their routine ones included.
- Conditional sets on the hottest nodes are answered promptly but rightly lose: none of 7,548 won, and none of
  ZooKeeper's 2,782.

## Runs that the host spoilt

Two earlier attempts at `fleet` fell when other tenants crowded the host. They are left out above because the machine
waited for 3 to 12 of its cores throughout, as measured by the host. They do show what that costs.

| commit | cores waited for | what happened |
|---|---|---|
| `f5daf1a` | 3 to 4 | Signalbox had a write p99 of 975 ms at 30,000, and acknowledged 41,910 of 50,000. ZooKeeper: 5,346 of 6,000. |
| `3e300a5` | 11 to 12 | Signalbox acknowledged 13,947 of 30,000. ZooKeeper fell behind at 4,000, and overran its time limit. |
| `3e300a5` | 6 | With a greedy session, the others' write p99 was 1,376 ms at 20,000 (still cold), and 153 at 30,000. |

## On both stores

Commit `f300184`. These runs had 17 of the 32 cores, for the store, two servers of three loops and the
generator. **The machine was shared**: builds and tests filled its other cores, and used the same disk.
Both stores kept three copies in memory, with their logs synced. The built-in one had three nodes, and
FoundationDB 7.3.79 had nine processes, with no tuning. Each column is one fresh cluster. All runs exited 0,
with no wrong answer and no session expired.

    echo a:b@127.0.0.1:4500,127.0.0.1:4503,127.0.0.1:4506 >fdb.cluster; port=4500
    for zone in 1 2 3; do for class in stateless log storage; do
      fdbserver -C fdb.cluster -p 127.0.0.1:$port -d $port -i z$zone -c $class & ((port++))
    done; done
    fdbcli -C fdb.cluster --exec 'configure new triple memory commit_proxies=1 grv_proxies=1'

    storm='storm --seconds 6 --warmup-seconds 4 --keep' herd='herd --rounds 5 --warmup-rounds 3 --keep'
    fleet='fleet --sessions 6000 --nodes 100000 --seconds 5 --warmup-seconds 2 --keep --rate'
    both=(--heap 2g --servers 2 --set server.loops=3)
    bin/measure signalbox "${both[@]}" "$storm" "$storm" "$storm" "$herd" "$fleet 1000,2000,4000,8000,32000"
    bin/measure signalbox "${both[@]}" --stores 0 --set foundationdb.cluster-file=$PWD/fdb.cluster \
      "$storm" "$storm" "$storm" "$herd" "$fleet 1000,2000,4000,8000"

| times in ms | built-in | FoundationDB |
|---|---|---|
| **storm**: sequential creates a second | 64,301 / 68,996 / 75,390 | **6,524 / 6,360 / 6,105** |
| write p99 | 69 / 78 / 58 | 733 / 848 / 905 |
| **herd**: last event, median and worst round | 129, 150 | 133, 170 |
| last listing | 156, 181 | 289, 305 |
| bystanders' write p99 | 29 | 136 |
| **fleet**, a tenth of its sessions: p99 of writes, reads, events at 1,000 a second | 4.1, 4.0, 3.0 | 12, 10, 12 |
| at 2,000 | 4.4, 4.2, 3.5 | 12, 12, 12 |
| at 4,000 | 5.0, 5.8, 6.4 | 27, 20, 29 |
| at 8,000 | 6.4, 5.1, 8.3 | failed: 5,943 acknowledged |
| at 32,000 | 11, 7.3, 12 | not run |

FoundationDB's storm is 74 to 79 times the 83 a second that fdb-zk made before the project began, on 14 cores.
The goal is 50 times, or 4,150. It is held to 32 creates a commit by
[the room in a zxid](../decisions/store/zxids-on-foundationdb.md), and one commit follows another, so it slows with
whatever slows a commit. Of eight runs on slightly earlier commits, on the same cores, four
missed the goal, at 2,648 to 4,137, and four made 5,654 to 6,626. We blame the neighbours, but did not prove it.

FoundationDB's three storage processes, of one thread each, used about twice the CPU of any other. More of them
should carry more of `fleet`, which was not tried.

## On separate machines

[The next record](first-round-on-separate-machines.md) has the machines, the commands, the plots and each goal.
Commit `f300184`, default settings, 128 cores, a network whose round trip under load was 1.8 ms. One run each.

| figure | measured | goal | verdict |
|---|---|---|---|
| writes a second, for ten minutes | 149,918, and as many for twenty more; 272,138 at most (ZooKeeper, on earlier machines: 11,000 to 18,000) | 150,000 | met |
| p99 of writes and reads in those ten, ms | 77, 51 | 25, 25 | **missed** |
| from write to event | 77; 101 and 121 in the next twenty minutes | 100 | met at first |
| four times the machines | 2.1 times the rate: 319,031 | 3.2 | **missed** |
| a store node lost: pause | 0.40 to 0.49 s | 1 s | met |
| p99 back after, at 150,000 and at 220,000 | killed: 2 and 7 s; frozen for 5 s: 8 and 11 s | 5 s | **missed**, but for a kill at 150,000 |
| it restarts and serves, at those rates | 20 and 40 s | 30 s | met at 150,000 |
| a server lost: its sessions connected again | about 2 s | 5 s | met |
| 50,000 writes and 540,000 reads: p99, ms | 95, 67 | 25 | **missed** |
| share of the peak at twice the peak | 94% | 90% | met |
| a store node's live heap over 30 minutes | 2,144 MB in the second five, 2,240 and 2,241 in the last two | flat | nearly |
| its disk | back to 2.3 or 2.4 GB throughout; peaks from 3.4 to 3.8 | flat | nearly |
| wrong answers; sessions expired, a rolling restart included | 0; 0 | 0; 0 | met |
