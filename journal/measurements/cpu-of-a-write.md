# Where a write's CPU goes, and the last run on one machine

2027-01-05 · current

## Problem

[On one machine](second-round-on-one-machine.md) the second round had made a write dearer, and the herd slower. Catching up, `setData` alone and
a lost rack all missed their goals, and nothing had been profiled. The goals were given to us, and so was the 139 µs that a write cost a server on
separate machines, which was to become 100. All else here we measured.

We profiled `fleet` at 30,000 writes a second, with kernel stacks, on a machine that was busy with other work. Each column is one run.

| share of a server's CPU, % | before, `ba4aa22` | after, `59df923` |
|---|---|---|
| serving loops | 64 | 73 |
| the loop that talks to the store | 20 | 14 |
| timekeeper and bulk loop | 5.2 | 2.1 |
| owners, compiler and collector | 10 | 11 |
| kB allocated for a write, with its two reads and its events | 38 | 38 |

Before, a quarter of the serving loops' share was the kernel's sending of replies, and as much again was waiting for sockets and reading them.
No method of ours had 1.5% of the whole. The hottest are those that first touch one of thousands of sessions, so we infer that they miss the cache.

## Options

Unless it says otherwise, each comparison below ran on an otherwise idle 32-core machine. Within one run, a setting was changed in all nodes every four
seconds, so that all settings met the same host. Such a run is one sample, and its percentiles are good to about 6%.

### What the profile showed

- **A division.** `Duration.dividedBy` goes through `BigDecimal`, and a shard called it for every query. That was 7% of a store node (`f865c70`).
- **Pushes that nobody waited for.** The timekeeper and the bulk loop have store clients of their own, and so got two thirds of the store's pushes.
  They now close their tails between uses, and the store leaves out most rounds for a client that has no tail (`42015c1`). We first had them borrow the
  serving loops' tail. That was dropped before it landed, because cleanup would then wait behind clients' events.
- **Other processors' keys.** The one loop that talks to the store spent a quarter of its time encoding transactions that other loops had built. They now do
  that themselves (`dc0ad17`). This moves work away from a server's busiest thread, and may save none.

### Waking less

| `fleet` at 30,000 a second, 20,000 sessions | servers' cores | store's cores | write p50 / p99, ms |
|---|---|---|---|
| the store's answer wakes a busy loop | 9.7 | 6.4 | 7.4 / 15.9 |
| **it waits for the loop's next turn** (`59df923`) | 9.3 | 6.2 | 7.4 / 12.8 |
| and turns are 1 ms apart, not 0.5 | 8.5 | 6.2 | 7.9 / 12.8 |
| turns 0.5 ms apart, and the loop to the store takes one every 0.4 ms | 8.8 | 5.7 | 7.9 / 13.8 |

Waking the loop shortened nothing, so it is deleted. The last two rows buy CPU with delay. On separate machines it is the delay that is short, so we left them.
At 50,000 a second, where the machine is nearly full, neither waking nor the longer interval changed the servers' CPU by more than 3%.

### Fast paths that had not been measured

| without | with it | without it | kept? |
|---|---|---|---|
| one conflict for all subscribers of numbered names: `storm`, creates a second | 185,000 | 176,000 | Yes, narrowly. On a crowded host it was 82,000 against 87,000. |
| unrelated writes in one transaction: `fleet`, servers' cores | 9.7 | 9.7 | Yes, for [hot keys](../decisions/requests/hot-keys.md). It earns nothing in `fleet`. |

### The herd

A read now takes one trip. So the first watchers' new listings were answered while the last watchers were still waiting for their events.

| on a crowded host, ms | last event | last listing | bystanders' write p99 |
|---|---|---|---|
| `c05ab9a`, in a run of its own | 76 | 133 | 38 |
| as it was | 101 | 139 | 43 |
| 256 sessions told at a time, not 64 | 77 | 148 | 51 |
| **a loop tells its whole herd before any of it reads again** (`7352a2a`) | 71 | 140 | 35 |

### Catching up 10,000 watches

| mean ms from a session's return until | its subscriptions are read | they are moved | its first request is served | the client has caught up |
|---|---|---|---|---|
| as it was | 59 | 84 | 118 | 130 |
| **its pages are committed side by side** | 59 | 70 | 92 | 105 |
| pages of 4,000 rows, not 1,000 | 25 | 67 | 97 | 109 |
| both | 28 | 73 | 104 | 114 |

At most four pages are now committed at a time (`a450448`). Whatever we did, moving took some 70 ms. Sixteen sessions write 160,000 keys to three
copies, where ZooKeeper writes nothing.

### A lost rack

Each figure is a run of its own, on a fresh cluster.

| | last deletion after the timeout, ms | bystanders' write p99, ms |
|---|---|---|
| 24 sessions ended at a time by each server | 2,916 / 3,146 | 211 / 225 |
| 96 | 2,802 / 3,031 | 222 / 240 |
| on another machine: 192 re-reads at a time in each loop | 3,031 / 3,277 | 205 / 209 |
| 24 | 2,916 / 3,473 | 133 / 120 |

The watchers list their directories again some 190,000 times, and that is what bystanders wait behind. But a herd on one directory needs the larger number, since
its listings share their rows. So we let a listing take eight places, unless it followed one of the same directory. That was too tight for the main job on slow machines, and `534fdf9` took it back.

## Choice

We kept what is in bold, and the three changes that the profile showed. We did not pursue huge pages. ZGC's heap gets them only if the kernel allows them for
shared memory, which these kernels do not, and the launcher [already asks](../decisions/operations/launcher.md#the-heap) where it may.

## The last run

[The commands and all figures](results/one-machine/earlier/README.md) are kept. Every run is shown, in order, and none gave a wrong answer or expired a live
session. The host held up the first `fleet` of each commit, and the second of `c05ab9a`. Times are in milliseconds unless marked.

| | `c05ab9a` | `59df923` | goal |
|---|---|---|---|
| **fleet** at 50,000 a second: servers' CPU for a write, µs | 210 / 215 / 216 | 218 / 224 / 220 | 28% less: **missed** |
| the store's, µs | 122 / 128 / 128 | 124 / 130 / 136 | |
| write p50 | 14.8 / 12.9 / 9.5 | 26.0 / 12.5 / 12.9 | |
| write p99 | 47 / 29 / 20 | 105 / 25.3 / 28 | 25: **missed** |
| read p99 | 41 / 22 / 15 | 85 / 17 / 20 | |
| **fleet** at 25,000 a second: servers' cores | 8.7 / 8.9 / 9.1 | 9.0 / 9.3 / 9.5 | |
| the store's cores | 5.1 / 5.5 / 5.6 | 6.1 / 6.7 / 6.6 | |
| write p50 | 6.7 / 6.2 / 5.4 | 9.7 / 7.6 / 7.5 | |
| write p99 | 13 / 12 / 9.4 | 18 / 15 / 13 | |
| **storm**: thousands of sequential creates a second | 71 / 77 / 74 | 71 / 85 / 79 | no slower: met |
| **pipeline**: thousands of writes a second | 224 / 237 / 235 | 233 / 271 / 252 | no slower: met |
| **herd**: last event, median round | 56 / 60 / 60 | 60 / 59 / 61 | no slower: met |
| last listing, median round | 100 / 99 / 96 | 100 / 101 / 111 | |
| bystanders' write p99 | 28 / 29 / 27 | 26 / 24 / 25 | |
| **setData alone**, thousands a second (ZooKeeper 87 / 86 / 89) | 190 / 181 / 187 | 192 / 181 / 195 | 3 times: **missed**, at 2.1 to 2.2 |
| **catching up**, median (ZooKeeper 40 / 40 / 34) | 377 / 385 / 391 | 117 / 105 / 113 | 2 times: **missed**, at 2.6 to 3.3 |
| bystanders' write p99 | 30 / 34 / 33 | 25 / 21 / 23 | 100: met |
| **rack loss**: last deletion after the timeout | 2,458 / 2,900 / 2,343 | 2,982 / 3,031 / 2,638 | 2,500: **missed** |
| bystanders' write p99 | 172 / 150 / 132 | 139 / 75 / 110 | 100: **missed** in two |

So on one machine `fleet` is still dearer and slower than in version 0.1, and a lost rack's last node goes later. These are the causes, as far as we know them.

- **CPU.** A write of `fleet` brings two reads and most of an event, so it is nearly four frames, and a frame costs a server some 50 µs here, as in `setData` alone.
  The trip that the second round saved was a small part of that.
- **The p99 of `fleet`.** Over loopback a read takes a millisecond or two, and the second store's commit syncs twice in a row. We inferred that this outweighs the saved trip, and [traced it later](#where-a-writes-time-goes).
- **`setData` alone** has 2,000 requests in flight, so its rate is set by delay. In a traced run a set took 11.7 ms, of which 7.4 were the commit and 2.0 the read.
  Three times ZooKeeper's rate would need 7.7 ms in all.
- **A lost rack** falls due 1.5 s after the timeout. Its watchers' listings then compete with cleanup for processes that are still being compiled. Why the last
  deletion is later than in version 0.1 we did not establish. The servers do use 10 cores meanwhile, where they used 7.

## Where a write's time goes

We then timed each stage of a commit, with one clock for all the processes of an otherwise idle 32-core machine. The tracing was never committed. `fleet` had 60,000 sessions and 500,000 nodes. Each figure is a mean in ms, from one run on `cd4f3d4`.

| stage | 25,000 writes/s | 50,000, where the machine is full |
|---|---|---|
| Waiting for the client's next send | 0.39 | 1.37 |
| Until the leader knows that a majority holds the sections | 1.40 | 2.39 |
| Waiting for the next entry | 0.66 | 0.78 |
| From the entry until a node knows that it is committed | 1.22 | 2.04 |
| Applying it | 0.56 | 1.64 |
| The push, and the serving loop's next turn | 0.47 | 1.19 |
| **The whole commit** | **4.70** | **9.41** |
| Of which the two syncs themselves | 0.94 | 1.20 |
| The read before it | 1.30 | 4.34 |
| **The whole write, as its client sees it** | **7.52** | **19.2** |

So there is no one bottleneck. The two syncs are an eighth of a write, and the rest is many short waits, messages and hand-overs between threads.

### What we tried

Each change was switched on and off in all nodes every two seconds or so within one run, unless the row says otherwise. All are at 25,000 writes a second.

| change | a write's mean, without and with it, ms | kept? |
|---|---|---|
| **A node pushes outcomes and its tails' rows without waiting to apply them** | See below. | Yes. |
| The leader orders a bundle when it arrives, and does not wait to hear that it is held | 7.32 and 6.11 | No. This is unsafe, and only shows the most that overlapping the two syncs could gain. |
| Entries 0.5 ms apart, not 1 | 7.32 and 7.85 | No. The extra entries slow every other stage. |
| The thread that learns of a commit applies it, and wakes no shard | 7.32 and 10.6 | No. |
| A thread that borrows an idle loop also sends its packets | 12.2 and 13.2, on a crowded host | No, though the store's threads were switched an eighth less often. |
| A client's sends 0.5 ms apart; 1 ms apart | 7.09 and 6.92; 7.27 | No. It saves 0.3 to 0.9 of the servers' 9.6 cores here, but on separate machines the gap is wider than that already. |
| Serving loops never sleep out their interval | 7.09 and 6.49 | No. It costs 0.4 cores, and [servers are short of those](../decisions/requests/a-servers-beat.md). |
| One shard and one front loop in each store node, in a run of its own | 7.52 and 7.23 | No. It saves 0.9 of the store's 6.7 cores, but would bound what a node can apply. |

We use no figure from three more runs, in which one thread applied for all the shards. They gave wrong answers, and no run without that switch did. We infer that throwing it let one batch overtake another.

### Pushing before applying

An outcome needs only the entry, but a reply also waits for its server's tail, whose rows the shards used to read once they had applied the entry. Now `LogFollower` works those rows out from the sections themselves, and the shards read a
log only for a subscription's first push. No message or file changed. Each figure is a run of its own on a quiet host, and the comparison is with the same code when its pushes are held back until the shards have finished.

| ms | held back | pushed at once |
|---|---|---|
| 25,000 writes/s: a commit's mean | 4.64 / 4.48 / 4.86 / 4.66 | 4.25 / 4.11 / 4.39 / 4.24 |
| write p50 | 7.1 / 6.9 / 7.4 / 7.2 | 6.8 / 6.5 / 6.9 / 6.7 |
| write p99 | 12.5 / 12.3 / 14.0 / 12.7 | 12.1 / 12.3 / 14.0 / 11.8 |
| 40,000 writes/s: a commit's mean | 6.82 / 7.47 | 6.04 / 6.53 |
| write p50 | 11.1 / 12.3 | 10.1 / 11.3 |
| write p99 | 21.6 / 24.0 | 20.8 / 22.4 |

A commit is 8 to 13% shorter, and the median write 4 to 9%. Four earlier runs on a crowded host, at 5,000 to 45,000 a second, shortened a commit by 9 to 21%. The reads that follow did not get slower, and CPU did not change.
**That is about a fifth of the 2 ms by which version 0.1 is quicker here.**

We also ran the commits before and after the change in turn, three times each. That showed nothing either way, because the host's crowding changed from run to run. The write p50 was 9.9, 15.3 and 15.7 ms before, and 15.2, 10.8 and 7.9 after.
The medians of `storm`, `pipeline`, the herd and `setData` alone were all within the older commit's range.

### Why the two syncs still come in a row

Overlapping them is worth 1.2 ms here, and one message of five on separate machines. But an entry could then name a section that no living node has, and a new leader could neither commit nor drop it safely. Where the voters hold all the data,
a voter could take an entry only once it has synced that entry's sections. That would be a second way to commit, with a new format, and of no use to a store of six nodes. We did not build it.

## Wrong guesses

- **That the extra sync itself made writes slower.** It takes 0.44 ms, of the 1.2 that its step costs with the message and the waits round it.
- **That fewer wake-ups would shorten a commit.** Both ways of sparing them made it longer.
- **That some part of a server was wasteful.** We found 3% of a server and 7% of a store node. The rest is spread evenly, and the goal would need a different design.
- **That it was the allocation.** The collector takes 1 to 3% of a server, so we left the 38 kB alone.
- **That the waking of loops costs nothing**, after we had tried it only on a full machine.
- **That cleanup's own limit set the time of the last deletion.** Four times the limit gained a tenth of a second.
- **That `setData` alone had become slower.** The earlier ratios came from crowded hosts and from different runs. Side by side, the two commits are level.

Three other faults came to light on the way.

- With all kinds of greedy client together, an honest pipeline waited 4.9 s on a busy machine, and `bench greedy` failed. Large calls can overfill the pool for inboxes, and
  every pipeline then paid a commit for each call. A test of that took 14 s of virtual time, and takes 0.5 now that every inbox may hold 8 kB. That this was the cause in the
  failed run we infer from its replies, which came in ones and twos. The stage then passed on an idle machine, with a longest wait of 2.6 s of the 3 allowed.
- A full loop could hang up on a connection with 6 MB waiting before one with 26, because it took a wait for the store as the client's stall.
- The store's test of torn writes told them by the disk's size, which a reused log segment hides. It gave up in 8 of 20 seeds that it does not usually run. It now counts the lost bytes (`722b5b9`).
