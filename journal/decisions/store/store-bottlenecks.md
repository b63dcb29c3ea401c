# What held the store back on one machine

2027-01-04 · replaced in part by [the order log](order-log.md), which kept the data structures

## Problem

[The goal](../architecture/goals.md) was 300,000 transactions a second on one machine, and [the store's](store-design.md) first run made
about half of that. We ran `bench store` on three nodes with fsync, with the load generator on the same 32-core machine.
**The machine was busy with other work throughout**, at load averages of 30 to 80, and these are single runs of 10 to
20 s. Trust the profiles and the large steps, and not the small ones.

## Options

We followed the bottleneck, one step at a time. A *lane* is a Raft log, and a *group* is a set of keys that are kept
together.

| step | transactions a second | collector, cores a node |
|---|---|---|
| first run | 153,000 | 0.3 to 2.4 |
| small groups packed into one array | 221,000 | 1.0 to 2.0 |
| values overwritten in place, history in chunks | 236,000 | 0.35 |
| batches of up to 4 MB | 268,000 | |
| direct I/O, a terse log, pages for large groups | 349,000 | 0.25 |

**Objects.** A key was a cell, a key array and a value array. Each write added an object that lived for five seconds,
which is just long enough to be copied and promoted. On the leader the collector was nearly half of all CPU, and most of
the rest was cache misses. Packing a group into one array helped the misses. Then we had a write copy the old bytes into
a 128 kB chunk and overwrite the array in place, so that old versions expire a whole chunk at a time. Large groups were
at first still trees of cells, until the layer's logs made that the top cost; they are now trees of the same packed
pages. A million of the main job's nodes take 820 MB, all told.

**One batch at a time.** With no thread above 50%, the lane was bound by its own round trip: write, send, write and
sync, a megabyte each time. Larger batches help one lane, and more lanes overlap the stages.

**The page cache.** Appending 4 MB sometimes took 20 to 40 ms, and closing a trimmed segment of the log 25 to 50, on the
thread that also synced. Our guess is that fresh pages are dear in this virtual machine, but we could not show that
alone. Files now bypass the cache, which was a little faster anyway:

| write and sync, ms | 4 kB | 64 kB | 1 MB |
|---|---|---|---|
| cached | 0.22 | 0.31 | 0.99 |
| direct | 0.14 | 0.22 | 0.68 |
| direct, over an old file | 0.12 | 0.15 | 0.48 |

It also means that an append only keeps its buffer, so a leader sends a batch without waiting to write it. Closing still
took 30 ms, which is the file system freeing blocks, and moved to a thread of its own. Reusing old segments (the last
row) was not built, because stale records could pass for new ones and the gain is small.

**Bytes.** Between machines a lane is bound by what it sends. A transaction of the benchmark was 480
bytes in the log, 110 of them hashes. Hashes are now 5 bytes and merged, lengths are variable, and a
group is named once for a run of mutations.

**Cache misses.** Finding a group was then half of the time of the threads that hold data. Fetching sixteen groups
together took them from 2.1 and 2.3 cores to 1.9 and 1.8, at 120,000 a second.

**Small frames.** Under the main job the frames are tiny, and the threads that serve clients spend over half their time
in system calls: sending, receiving, and waking other threads. Three changes cut the number of those. A turn's lookups
go to one node in three, and not to all. A frame's answers come back in one piece, and not one from each thread. A
leader overlaps its confirmations of leadership only on a slow network. The first and last together took about 8% off
the nodes' CPU at 8,000 writes a second, and the second was lost in the noise. CPU is a poor gauge here, since the
system batches less whenever it has time to spare.

**Followers that synced on their lane's thread** could not confirm a fresh read version or pass on a batch meanwhile.
They now hold back only the acknowledgement. At 30,000 a second, the median time for a fresh version went from 1.6 and
1.3 ms to 1.2 and 0.8.

We did not try huge pages, for which ZGC needs a kernel setting, nor compressing batches, nor dividing the conflict
check, which takes a quarter of a core at 350,000 a second.

## Choice

We kept all of these steps. False conflicts were 15 or 16 in a million, with 16,000 transactions in flight. The last of
these runs gave 357,000 a second and 9 in a million, which meets the goal.

At 100,000 a second with 3 million groups, the leader was killed, frozen, and killed and wiped. The
longest gap between commits was 0.81 s, of which 0.4 to 0.5 is noticing. Under that load the killed node
had caught up after 18 s, and the wiped one after 20.

## Wrong guesses

- We expected packing to cure the collector too. It did not, because each write still left an object that survived.
- We blamed fsync for the stalls that came from the page cache.
- We hoped that fetching groups together would save a third.
