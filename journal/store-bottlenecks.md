# What held the store back on one machine

`bench store`, three nodes with fsync and the load generator on one 32-core machine. **The machine was
busy with other work throughout**, at load averages of 30 to 80, and these are single runs of 10 to
20 s. Trust the profiles and the large steps, not the small ones.

| step | transactions a second | collector, cores a node |
|---|---|---|
| first run | 153,000 | 0.3 to 2.4 |
| small groups packed into one array | 221,000 | 1.0 to 2.0 |
| values overwritten in place, history in chunks | 236,000 | 0.35 |
| batches of up to 4 MB | 268,000 | |
| direct I/O, a terse log, pages for large groups | 349,000 | 0.25 |

False conflicts were 15 or 16 in a million, with 16,000 transactions in flight. The last run of the
day gave 357,000 a second and 9 in a million.

**Objects.** A key was a cell, a key array and a value array, and each write added an object that lived
for five seconds: just long enough to be copied and promoted. On the leader the collector was nearly
half of all CPU, and most of the rest was cache misses. Packing a group into one array helped the misses.
I expected it to cure the collector too, and it did not, because each write still left a survivor.
Now a write copies the old bytes into a 128 kB chunk and overwrites the array in place. Chunks expire
whole. Large groups were at first still trees of cells, until the layer's logs made that the top cost;
they are now trees of the same packed pages. A million fleet nodes take 820 MB, all told.

**One batch at a time.** With no thread above 50%, the lane was bound by its own round trip: write, send,
write, sync, a megabyte each time. Larger batches help one lane, and more lanes overlap the stages.

**The page cache.** Appending 4 MB sometimes took 20 to 40 ms, and closing a trimmed segment 25 to 50,
on the loop that also synced. I had blamed fsync. My guess is that fresh pages are dear in this virtual
machine, but I could not show that alone. Files now bypass the cache, which was a little faster anyway:

| write and sync, ms | 4 kB | 64 kB | 1 MB |
|---|---|---|---|
| cached | 0.22 | 0.31 | 0.99 |
| direct | 0.14 | 0.22 | 0.68 |
| direct, over an old file | 0.12 | 0.15 | 0.48 |

It also means that an append only keeps its buffer, so a leader sends a batch without waiting to write
it. Closing still took 30 ms, which is the file system freeing blocks, and moved to a loop of its own.
Reusing old segments (the last row) was not built: stale records could pass for new ones, and the gain
is small.

**Bytes.** Between machines a lane is bound by what it sends. A transaction of the benchmark was 480
bytes in the log, 110 of them hashes. Hashes are now 5 bytes and merged, lengths are variable, and a
group is named once for a run of mutations.

**Cache misses.** Finding a group is then half of a shard's time. Fetching sixteen groups together took
the shards from 2.1 and 2.3 cores to 1.9 and 1.8, at 120,000 a second. I had hoped for a third.

**Small frames.** Under `fleet` the frames are tiny, and the front loops spend over half their time in
system calls: sending, receiving, and waking other loops. Three changes cut the number of those. A
turn's lookups go to one node in three, not to all. A frame's answers come back in one piece, not one
from each shard. A leader asks for overlapping confirmations only on a slow network. The first and last
together took about 8% off the nodes' CPU at 8,000 writes a second; the second was lost in the noise.
CPU is a poor gauge here, since the system batches less whenever it has time to spare.

**Followers that sync on their lane's loop** could not confirm a fresh version or feed a batch meanwhile.
They now hold back only the acknowledgement. At 30,000 a second the median fresh version went from 1.6
and 1.3 ms to 1.2 and 0.8.

## Failover

At 100,000 a second with 3 million groups, the leader was killed, frozen, and killed and wiped. The
longest gap between commits was 0.81 s, of which 0.4 to 0.5 is noticing. Under that load the killed node
had caught up after 18 s, and the wiped one after 20.

## Not tried

Huge pages (ZGC needs a kernel setting for them), compressing batches, and splitting the resolver, which
takes a quarter of a core at 350,000 a second.
