# The baseline

2027-01-04 · current

## Problem

Work on speed needs a fixed point to be compared with, and a first look at what limits the design. So we measured the
first version that does the whole job, however poor its figures were, beside ZooKeeper. Every run is shown, in the order
of running. Only [the goals](../decisions/architecture/goals.md) were given.

## Options

The two systems ran on one otherwise idle virtual machine, with 32 AMD EPYC cores, 125 GB, one disk, JDK 25 and 20,000
files for each process. All nodes and the load generator shared it, over loopback. Each run had a fresh cluster, and the
systems took turns. The runs are short: six seconds at each rate say little of checkpoints and the collector, and the
main job's number needs ten minutes.

`bin/measure` is from `54744e2`, whose benchmark is the baseline's. It touches the heaps at the start, and gives each
server four event loops. `BASELINE` below is a checkout of `d4d98f1`.

### The main job

`fleet` has 60,000 sessions, 3 million nodes and 720,000 watches. ZooKeeper 3.9.6 has **five** servers, because three
cannot open 60,000 sockets here.

    run='fleet --rate 2500,5000,7500,10000,15000,20000,30000 --seconds 6 --warmup-seconds 2 --keep'
    bin/measure signalbox --checkout BASELINE --stores 1 --servers 4 --heap 8g "$run"
    bin/measure zookeeper --servers 5 --heap 8g "$run"

Times are p99 in milliseconds. `failed` means that over 1% were refused or never answered.

| baseline, offered | acknowledged | write | read | write to event |
|---|---|---|---|---|
| 2,500 | 2,492 / 2,491 / 2,506 | 8.3 / 9.5 / 7.2 | 7.8 / 8.3 / 13 | 12 / 10 / 22 |
| 5,000 | 5,019 / 5,011 / 5,040 | 8.2 / 7.8 / 6.3 | 9.0 / 11 / 5.5 | 16 / 21 / 7.9 |
| 7,500 | 7,488 / 7,505 / 7,513 | 9.3 / 8.6 / 8.1 | 8.0 / 7.9 / 7.9 | 16 / 14 / 13 |
| **10,000** | 10,002 / 9,949 / 10,033 | 12 / 13 / 10 | 8.3 / 8.6 / 7.0 | 26 / 35 / 20 |
| 15,000 | 14,983 / 15,068 / 14,957 | 33 / 26 / 43 | 22 / 9.0 / 17 | 88 / 108 / 144 |
| 20,000 | 19,709 / 19,602 / 19,960 | 754 / 1,786 / 23 | 15 / 31 / 9.5 | 1,729 / 3,523 / 89 |
| 30,000 | 27,105 / 26,241 / 28,631 | failed / failed / 5,014 | 9,175 / failed / 2,572 | 10,224 / 11,731 / 6,685 |

| ZooKeeper, offered | acknowledged | write | read | write to event |
|---|---|---|---|---|
| 2,500 | 2,493 / 2,464 / 2,484 | 14 / 12 / 9.9 | 6.4 / 4.0 / 5.4 | 11 / 12 / 9.7 |
| **5,000** | 4,970 / 5,013 / 4,985 | 22 / 14 / 20 | 6.9 / 6.5 / 6.2 | 20 / 12 / 20 |
| 7,500 | 7,513 / 7,500 / 7,472 | 39 / 24 / 22 | 12 / 12 / 7.9 | 39 / 23 / 21 |
| 10,000 | 9,387 / 10,206 / 9,988 | 1,384 / 301 / 375 | 844 / 67 / 60 | 1,376 / 293 / 377 |
| 15,000 | 9,998 / 10,124 / 10,695 | 5,669 / 4,817 / 4,653 | 4,260 / 3,555 / 3,228 | 5,440 / 4,719 / 4,456 |

Bold is the highest rate that was within the target in all three runs. Neither system gave a wrong
answer or expired a session. ZooKeeper gave stale reads, as it may: 39 / 7 / 13 at 5,000, and over
22,000 at 15,000. The baseline, checked with `--strict`, gave none.

The baseline's third run met the target at 20,000 after missing it at 15,000. Its first two waited 19
and 49 core-seconds for the machine's host, and the third only 2, which may be why. ZooKeeper's
waited 8, 4 and 3. The generator's lag was under 1 ms up to 15,000, and at most 5.1 ms beyond.

### The failures that bite at scale

The baseline has three store nodes and four servers, and ZooKeeper three servers. Sizes are the
benchmark's defaults, but the rack's timeout is 8 s, not 18, to save time. One cluster ran all six
in this order, so `pipeline` met cold compilers.

    brief='--seconds 5 --warmup-seconds 2 --keep' rack='rack-loss --timeout-ms 8000 --keep'
    runs=("pipeline $brief" "storm $brief" 'herd --rounds 5 --warmup-rounds 2 --keep' "$rack"
      "hot-keys $brief" "$rack --sessions 1 --ephemerals 100000")
    bin/measure signalbox --checkout BASELINE --heap 4g "${runs[@]}"
    bin/measure zookeeper --heap 4g --limit 32 "${runs[@]}"

| figure | baseline | ZooKeeper | goal | met |
|---|---|---|---|---|
| **rack loss**: last gone after the timeout, ms | 2,605 / 2,605 / 2,605 | 3,342 / 2,851 / 3,064 | 3,000 | yes |
| bystanders' write p99, ms | 598 / 557 / 259 | 721 / 746 / 721 | 100 | **no** |
| **100,000 ephemerals**: last gone, ms | 3,686 / 3,588 / 3,260 | all three servers exit | 3,000 | **no** |
| bystanders' write p99, ms | 15 / 14 / 13 | failed | 100 | yes |
| **herd**: last event, median round, ms | 145 / 138 / 120 | 93 / 95 / 82 | below ZooKeeper | **no** |
| worst round | 160 / 156 / 129 | 96 / 96 / 98 | | |
| last listing, median round, ms | 205 / 198 / 178 | 224 / 225 / 222 | below ZooKeeper | yes |
| worst round | 219 / 221 / 183 | 249 / 239 / 223 | | |
| bystanders' write p99, ms | 95 / 94 / 79 | 143 / 138 / 135 | 50 | **no** |
| **storm**: sequential creates a second | 9,018 / 10,649 / 10,821 | 39,525 / 40,131 / 42,120 | 1.5 times | **no** |
| write p99, ms | 1,909 / 1,917 / 1,786 | 86 / 93 / 80 | | |
| **hot keys**: sets a second | 2,508 / 3,049 / 3,425 | 92,988 / 93,313 / 90,759 | twice | **no** |
| set p99, ms | 8,094 / 8,028 / 7,897 | 132 / 128 / 156 | | |
| a conditional set's worst wait, ms | 7,963 / 7,930 / 7,963 | 150 / 135 / 173 | no starving | **no** |
| a multi's worst wait, ms | 8,127 / 8,094 / 7,832 | 138 / 136 / 175 | no starving | **no** |
| **pipeline**: writes a second | 152,590 / 202,055 / 168,251 | 21,293 / 23,443 / 23,932 | as fast | yes |
| write p99, ms | 40 / 31 / 39 | 202 / 180 / 168 | | |

No finished run had a wrong answer, an early deletion or a live session expired. ZooKeeper closes
the huge session in one transaction and cannot read it back (`Unreasonable length = 4266926`).
Nothing was killed or paused in these runs, and the herd's `--aba` and `--move` were not tried.

## Choice

**The baseline is commit `d4d98f1`.** It has stock clients, sessions that move, durable event logs, and a store of one
node or several. It does nothing yet about herds or contention. A change writes one event for each watcher, and every
server commits to a hot node by itself and tries again when it loses.

On `fleet`, over one store node, it keeps a write p99 of 25 ms up to **10,000 writes a second**.
ZooKeeper keeps it up to 5,000 to 7,500. The target is 150,000. The two are not alike in safety:
here the baseline has one copy of the data, and ZooKeeper five. On hot keys the baseline is thirty
times slower than ZooKeeper, and in the storm four times.

These figures set the order of the work. What follows is inferred from them and from CPU times, and not from a profile.

- **Conflicts come before anything else.** In `hot-keys` all seven nodes together used about 90 CPU seconds in 12 s, and
  no thread more than 4. The worst waits, 8 s, are as long as the load lasted: some requests got through only when the
  others stopped. The storm is as idle.
- **`fleet` fails in the same way.** At 30,000 the median write took 19 / 38 / 11 ms while the p99 took seconds, so a
  minority starves and the rest are served. Its true ceiling was not reached. ZooKeeper saturates in the ordinary way:
  at 15,000 its median is 2 s.
- **The store is next.** Over a whole `fleet` run of 90 to 104 s, loading included, the store node used 420 to 490 CPU
  seconds and each server 120 to 150. Its busiest thread, one of two that serve its clients, used 69 to 75. So it was
  some three quarters busy on average, at rates far below the target.
- **Then come watches with many watchers.** The herd and the rack both write an event for every watcher, and other
  clients probably queue behind those. One session's 100,000 deletions cost them almost nothing.

## Wrong guesses

The guess beforehand was that hot keys might make `fleet` collapse below 5,000 writes a second. It
held to three or four times that, probably because its busiest node takes only 3% of the sets.
