# The second round, measured on one machine

2027-01-05 · current, but [profiled and measured again](cpu-of-a-write.md) since

## Problem

The second round replaced the store and took a trip out of every write. We wanted to know what that does where all nodes
share one machine, and whether the storm, the herd or deep pipelines had become slower than at `c05ab9a`, the first round's end.

## Options

Three store nodes, four servers and the generator shared an otherwise idle 32-core machine. It was a virtual one, so each table
says how long it waited for its host. The two sides took turns, three runs each, on a fresh cluster and with the newer commit's
generator. Every run is shown, in order. None gave a wrong answer or expired a live session. Times are in milliseconds unless marked.
The goals and the "before" ratios were given to us, and all else was measured. For `c05ab9a`, add `--checkout DIR`.

    bin/measure signalbox 'storm --seconds 6 --warmup-seconds 6 --keep' 'pipeline --seconds 4 --warmup-seconds 3 --keep' \
      'herd --rounds 5 --warmup-rounds 2 --keep' \
      'fleet --sessions 8000 --nodes 200000 --rate 20000 --seconds 8 --warmup-seconds 5 --keep'

| figure | `c05ab9a` | `b4e27ef` |
|---|---|---|
| **storm**: sequential creates a second | 64,178 / 75,714 / 78,855 | 68,340 / 71,924 / 72,386 |
| write p99 | 72 / 61 / 62 | 68 / 101 / 61 |
| **pipeline**: writes a second | 198,081 / 241,989 / 225,227 | 212,624 / 226,285 / 216,574 |
| cores of all nodes | 4.4 / 4.3 / 4.2 | 6.8 / 7.2 / 6.7 |
| **herd**: last event, median round | 74 / 65 / 63 | 92 / 77 / 87 |
| worst round | 85 / 71 / 68 | 113 / 132 / 107 |
| last listing, median round | 138 / 100 / 108 | 154 / 140 / 127 |
| bystanders' write p99 | 28 / 29 / 30 | 33 / 31 / 30 |
| **fleet** at 20,000 a second: write p99 | 10.8 / 8.8 / 9.9 | 12.0 / 12.7 / 10.3 |
| read p99 | 6.9 / 5.7 / 6.0 | 6.9 / 6.8 / 5.4 |
| cores of the store | 4.7 / 4.9 / 4.9 | 6.3 / 6.5 / 6.6 |
| cores of the servers | 8.1 / 8.3 / 9.0 | 9.1 / 9.3 / 9.4 |
| core-seconds waited for the host | 59 / 4 / 5 | 11 / 9 / 5 |

To save time, the next `fleet` has all 60,000 sessions but a third of the nodes, and the rack's timeout is 8 s.

    bin/measure signalbox 'rack-loss --timeout-ms 8000 --keep' \
      'fleet --threads 3 --nodes 1000000 --rate 25000,50000 --seconds 8 --warmup-seconds 3 --keep'

| figure | `c05ab9a` | `02f3ccb` | goal |
|---|---|---|---|
| **rack loss**, fresh cluster: last deletion after the timeout | 3,686 / 2,294 / 2,540 | 3,031 / 2,900 / 3,195 | 2,500: **missed** |
| bystanders' write p99 | 236 / 152 / 150 | 197 / 213 / 168 | 100: **missed** |
| cores of the servers | 9.2 / 6.7 / 7.7 | 10.7 / 11.1 / 11.6 | |
| **fleet** at 25,000 a second: write p50 | 11.1 / 6.1 / 7.8 | 9.2 / 10.5 / 10.2 | |
| write p99 | 33 / 13 / 22 | 24 / 26 / 27 | |
| **fleet** at 50,000 a second: write p50 | 30 / 9.5 / 15 | 16 / 27 / 18 | |
| write p99 | 104 / 21 / 35 | 79 / 106 / 59 | 25: **missed** |
| read p50 | 18 / 5.2 / 8.6 | 7.5 / 14 / 8.5 | |
| read p99 | 74 / 16 / 26 | 55 / 82 / 44 | |
| the generator's lag, p99 | 29 / 2.8 / 6.3 | 24 / 45 / 16 | |
| cores of the store | 5.9 / 6.3 / 6.5 | 6.5 / 6.6 / 7.1 | |
| cores of the servers | 10.9 / 10.8 / 10.7 | 10.6 / 11.3 / 11.4 | |
| core-seconds waited for the host | 123 / 4 / 21 | 1 / 12 / 7 | |

The last comparison is with three ZooKeeper servers (`bin/measure zookeeper`). The host was crowded for its first two pairs.

    bin/measure signalbox 'hot-keys --in-flight 1 --contenders 0 --seconds 4 --warmup-seconds 6 --keep' \
      'catch-up --rounds 4 --warmup-rounds 2 --keep'

| figure | ZooKeeper | `02f3ccb` | ratio | before | goal |
|---|---|---|---|---|---|
| **setData alone**, a second | 70,993 / 86,100 / 83,693 | 100,966 / 105,389 / 133,776 | 1.4 / 1.2 / 1.6 | 1.9 | 3: **missed** |
| **catching up** 10,000 watches, median | 47 / 50 / 43 | 295 / 144 / 152 | 6.3 / 2.9 / 3.5 | 9 | 2: **missed** |
| bystanders' write p99 | 36 / 40 / 34 | 78 / 28 / 32 | | | 100: met |
| core-seconds waited for the host | 102 / 34 / 9 | 202 / 127 / 18 | | | |

We did not run `c05ab9a` on those two, so the "before" ratios come from other runs and are only a guide.

## Choice

We claim no gain on one machine, except perhaps in catching up. The storm's and the pipeline's medians are 5% and 4% lower, which
is within the old commit's spread. **The herd is slower**, by a third. `fleet` and rack loss are slower than in both runs of
`c05ab9a` that had a quiet host. `fleet` costs a fifth more CPU at 20,000 writes a second, and 4% more at 50,000.

Most of the added CPU is in the store. Its two followers used two thirds of the leader's CPU, and now all three nodes use as much as
the old leader. Nothing was profiled, so the causes of the delays are not known. The generator lagged at 50,000 too, which
suggests that threads wait for cores, as in [the first round](a-full-machine.md).

## Wrong guesses

We expected [one trip fewer](../decisions/requests/two-trips.md) to shorten a write everywhere. Over loopback it did not make up for what was added.
