# Closing the second round

2027-01-05 · current

## Problem

The round had replaced the store and the write path, and its last fault check had [failed once](../decisions/watches/pings-and-events.md). The code had to be checked and measured once more, as a whole. The goals are [given](../decisions/architecture/goals.md), and everything else here is measured.

## What was checked

People who wrote none of the code [recorded clients under faults](../experiments/closing-fault-check.md), read [the store](../experiments/closing-review-of-the-store.md), [the servers](../experiments/closing-review-of-the-layer.md) and
[the migration tools](../experiments/closing-review-of-migration.md), and [followed the guides](../experiments/following-the-guides.md). As in the first round, reading found the worst defects: writes lost while the voters changed, a write that was skipped while the next was made twice, and TTL nodes that went early after an import.

| check | commit | result |
|---|---|---|
| 101,150 new seeds | `daf2739` | **Two failed.** A store that grew from one node waited for ever for a node that it had removed. That came from a fix of the same morning, and `a1eea89` mends it. |
| The test suite, with FoundationDB, the comparison with ZooKeeper and the real clients | `daf2739` | **One failed**, as told below. |
| All 228 planted defects | 211 on `daf2739`, and 17 on `5b918c4` | All are caught, after the repairs told below. |
| 100,320 more new seeds | `5b918c4` | All passed. |
| 30 minutes of chaos, with `fleet` at 5,000 writes a second beside it | `5b918c4` | Every promise held, through 177 faults and 1,670,092 answers. |
| [The independent check, repeated](../experiments/closing-fault-check.md) | `5b918c4` | Every promise held, but **`bench greedy` failed** its limit of 3 s. That is not mended. |

### The lead moved for nothing

With 500 ms added to two disks of three, one write took 5.4 s where `SlowServiceTest` allows 5. The leader had found its own disk slow, and handed over to the one quick node. That cost an election, and gained nothing, since every majority still had a slow disk:
a write took 1.4 s before it and 1.9 s after. An earlier change had only shifted the timing. A leader now compares its disk with a majority's, and not with the best (`898dbd4`).

### Planted defects that had gone stale

Five of them were no longer caught, which nobody had noticed because the whole set takes hours on one machine. One crashed before it could do its harm, and one's test no longer reached it. Those two are mended.
The seeds no longer reach the other three soon enough, so a test now names each: `trimmed-feed-goes-unnoticed`, `suffix-run-ahead-past-a-stranger` and `forwarded-batch-dies-with-its-owner`. That is less coverage by chance than we had.

## Every goal of the round

Times are in ms. [Version 0.2's results](results-of-version-0.2.md) has the latest runs. The rest are in [the store's entry](../decisions/store/order-log.md), [the layout's](../decisions/store/layout.md) and [the main job's](main-job-second-round.md).

| figure | goal | measured | commit | |
|---|---|---|---|---|
| `fleet` at 150,000 for ten minutes: write p50 / write p99 / read p99 | 14 / 25 / 25 | 72 / 3,523 / 2,343; on other machines 43 / 160 / 116 for five minutes | `5b918c4` | **missed** |
| The same for 20 s, beside 0.1's 65 / 212 / 153 | half of 0.1's | 42 / 207 / 136 | `5b918c4` | **missed** |
| At 5,000: write p50 / read p50, beside 0.1's 27 / 20 | 8 / 7 | 14 / 10 | `5b918c4` | **missed** |
| 50,000 writes with 500,000 reads: write p99 / read p99 | 25 | 167 / 139 | `3fee223` | **missed** |
| Four times the machines | 3.2 times; 500,000 | 2.6 times; 268,000 | `ae1a1bf`, `23e2815` | **missed** |
| A server's CPU for a write | 100 µs | 170 to 190 µs | `5b918c4` | **missed** |
| The store's CPU for a write | 50 µs | 84 to 94 µs | `5b918c4` | **missed** |
| One machine at 50,000: write p99 | 25 | 39 / 32 / 33 on a quiet host | `daf2739` | **missed** |
| The leader lost at the peak: the p99 is back | 3 s | not at 150,000; 14 s at 100,000 | `5b918c4` | **missed** |
| A server lost | 3 s | 2 s at 100,000 | `5b918c4` | met at that rate |
| A rolling restart: p99, and even sessions | 250; within 20% | 3,100; 19 servers of 20 | `ae1a1bf` | **missed** |
| Catching up 10,000 watches | 2 times ZooKeeper's time | 2.9 times | `daf2739` | **missed** |
| A lost rack: last deletion, and bystanders' p99 | T + 2.5 s; 100 | T + 3.6 to 4.7 s; 309 to 399, on a crowded host | `5b918c4` | **missed** |
| setData alone | 3 times ZooKeeper | 2.1 times | `daf2739` | **missed** |
| The storm, deep pipelines and the herd | no slower | 81,000 against 74,000; 241,000 against 225,000; 64 ms against 62 | `daf2739` | met, or level |
| A commit's mean | 55% of 0.1's | 61 to 75% | `282166a` and before | **missed** |
| Each doubling of the store | 1.8 times | 1.6, and 1.2 | see its entry | **missed** |
| A lone write | no slower | 7.0 against 9.8 on separate machines, but 2.3 against 1.4 on one | see its entry; `daf2739` | **partly** |
| Commits resume after a kill or a freeze | 0.5 s | within 0.5 s | see its entry | met |
| A slow store node: the p99 is back | 3 s | up to 5 s for the leader | see its entry | **missed** |
| Growing and shrinking | 2 minutes; twice the p99 | 55 and 64 s; over twice for 6 s | `6a10a78` | **partly** |
| A lost zone | no live session expires | 163 of 21,000 | `3fee223` | **missed** |
| Beside greedy clients, the longest honest wait | 3 s | 6.4 s | `5b918c4` | **missed** |
| What the limits cost `fleet` | 3% | 4%, not told apart from the other changes | `59df923` | not shown |
| The cut-over from ZooKeeper | 5 s | 1.5 s to serve, and 5.3 to 5.9 s for the slowest client | see [its entry](../decisions/migration/following-zookeeper.md) | **partly** |

## What holds the main job back

1. **Messages in a row.** A write is nine, with two syncs among them. At the round trips of these machines, that alone is most of 25 ms.
2. **The clients' packets.** At 150,000 writes a second, most servers' machines were only a quarter idle, though the server itself used under half of their cores. The kernel and the virtual network took the rest. So any stall leaves a backlog.
3. **A server's CPU for a write**, whose [profile is flat](cpu-of-a-write.md).

We also saw the lead stay for over two minutes on a store node whose round trips took two to four times as long as the others'. It moves only at three times the best plus 10 ms. A finer rule might shorten every commit on uneven machines,
but it must not hand over back and forth, and we did not try one.

## Wrong guesses

- **That the last late event came from a contended write.** The whole server was slow.
- **That only the hosts were to blame for the main job's tail.** [One of our own limits](../decisions/capacity/listing-limit.md) was too.
