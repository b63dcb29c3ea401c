# What applying costs

2027-01-10 · current

## Problem

At 100,000 writes a second, applying took 17.5 of the store's 48 µs for a write, on three nodes. The aim was 0.6 of that, and we took it for a matter of cache misses.
**The aim is missed: applying takes about 7% less, and a lookup 2 to 6% less.** This entry says where the rest goes.

## The instrument

We recorded every section and lookup of a lone node under `bench fleet`, with 200,000 znodes and 3,000 sessions. [A driver](what-applying-costs-driver.patch) replays that six to ten times over, each copy under a hash seed of its own.
So four shards on one thread hold 1.2 to 2 million znodes, with the main job's uneven keys. It walks over 3 MB before each round, to empty the core's cache.

Each variant has a class loader of its own, and they take turns at every round, timed by the thread's clock. The machine's load was 75 to 185, and its cores ran at a slowdown of about 1.7. Two runs differ by up to 25%.
Within a run, the ratio of two variants holds to about 1% from one third to the next. Between runs it moves by up to 3%, perhaps with what the compiler inlines. A checksum of all answers was the same for every real variant.

Its sections have only a few runs each, since the recording was slow, and they come from the same core. A real node's are larger, and come from another.

## Where a run's time goes

A *run* is one transaction's mutations of one group. We counted the accesses to the slabs, and the misses of a direct-mapped cache of 2 MB, which has somewhat more of them than a real one.

| Run | Share of the runs | Words read or written | Copies | Misses that were not prefetched | ns, with the timer |
|---|---|---|---|---|---|
| A set of a znode's data | 31% | 64 | 4.8 | 6.7 | 810 |
| A heartbeat's row | 12% | 70 | 2.1 | 1.9 | 640 |
| A receipt | 9% | 34 | 3.2 | 3.8 | 470 |
| An append to a session's log | 7% | 66 | 4.6 | 4.8 | 1,620 |
| An append to a feed | 7% | 61 | 2.9 | 1.1 | 810 |
| An addition to a count of nodes | 5% | 23 | 0.9 | 0.6 | 370 |
| Packing a session's log | 1.3% | 641 | 43 | 36 | 5,260 |
| Prefetching, for each run | | 28 | | 6.2, which overlap | 300 |

So a run has about ten misses: one in the index, five in its page, two or three at the end of the undo log, and the rest in pages that move or split. With one page for a group and five seconds of versions, it must have eight or nine.
Sessions' logs are under a tenth of the runs, and a quarter of the time.

Then we left parts out, which gives wrong answers but bounds what any work on them could gain.

| | ns for a run |
|---|---|
| All of it | 1,357 |
| With no undo log at all | 1,224 |
| With no prefetching | 1,476 |
| Only picking, opening and prefetching the runs | 540 |

**Keeping no versions would save a tenth.** Without the walk over 3 MB a run took 7% less, and with G1 in place of ZGC 5% less, in processes that ran side by side. The profile is flat: the prefetcher's loads are 13%, and nothing else is over 7%.

## What was tried

Each row is against the variant that it was built on, in the same run. [The patch](what-applying-costs-not-kept.patch) has what was not kept.

| Change | A run | A lookup | Kept |
|---|---|---|---|
| One constant segment for the whole process, and the node's base added to each address, under a mask | −4.5% | −6% | yes |
| A check of the bounds in place of that mask | +2% | +3.5% | yes: a wild address must fail |
| `Unsafe` in place of the constant segment | −7% | −2% | no: the JDK is removing it |
| Prefetch an append's page whole, and descend its tree | −0.5% | −5% | only the first |
| That descent alone | +2% | | no |
| One-byte numbers first, a simpler comparison of keys, no copy of an empty tail, and no rewriting of a key that stays | −1.4% | −1.7% | all but the last, which the next but one replaces |
| Copies without the JDK's loops for small sizes | −1.3% | 0 | yes |
| A row's header read once in a search, a short key written as one word, and no empty copy into the undo log | −1% | −1.3% | yes |
| Prefetch the undo log's next lines, and the bytes of lookups | +2.6% | +6% | no |
| A window of 64, and 2 kB of each page | 0 | 0 | no |
| Load a page's first four lines together with its header | +0.5% | 0 | no |
| Load only every second line, and trust the processor for its pair | +6% | +2.4% | no |

| All that was kept, in three parts of one run | Before | After |
|---|---|---|
| ns for a run | 1,383, 1,561, 1,607 | 1,283, 1,443, 1,485 |
| ns for a lookup | 755, 749, 748 | 743, 733, 729 |

In another run, where it still descended for appends, a run took 3 to 4% less and a lookup 6%. Nothing was compared on a cluster, whose noise was far above this.

[An earlier entry](../decisions/store/a-cheaper-store.md) gave up the constant segment, since it needed a mutable static. A segment that spans the whole process needs none.

## What could gain more

- **Fewer runs.** Under a third of them set a znode's data. The servers choose the others: heartbeats' rows, receipts, counts, and two appends for an event.
- **Fewer shards.** On one thread, two shards took 5% less than four for a run and 4% for a lookup, and one shard 11% for both. That leaves out the wake-ups, and what a single thread could not keep up with, so the default stays.
- **Garbage.** Applying makes a twentieth of a node's. In a profile at 12,000 writes a second, incoming frames were a third and lookups a tenth.

We did not begin on sharing a feed's encoding among its subscribers, or on the memory of a znode. Pages are rounded to 64 bytes because the index names them by 32 bits, so finer sizes would lower the 256 GB that a node can address.

## Wrong guesses

- That misses were most of it. An addition to a count that is always in the cache takes 370 ns on these cores.
- That old versions were dear, and worth a scheme to skip them.
- That appends were slow for want of prefetching. To descend twice costs what it saves.
