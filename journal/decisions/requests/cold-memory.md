# Cache misses: the store, the generator and the collector

2027-01-04 · current

## Problem

On one machine the service and its load generator run out of cores together, so any CPU saved in either raises the rate.
Applying mutations was the store's largest part, at 17 µs for each write in each copy, and nearly all of that time is
cache misses. Counting showed why `bench store` is so much cheaper than the main job, `fleet`. A write of `fleet` is
nine mutations in seven or eight groups of keys. A third are appends to logs, and a sixth are heartbeats in the middle
of large groups (at 10,000 a second).

## Options

We ran a half-size `fleet` at 22,000 writes a second, on 18 cores of a busy Intel machine. Runs of one build differed by
more than any change here. So old and new ran **side by side in one run**, with one store node, server or generator
process of the new build among those of the old. Figures are percent of a core, from the profiler.

### Applying

The store keeps a group's rows in packed *pages*. We tried these together:

- **Mutations are applied from their bytes.** As objects they were over a third of a node's 7 kB of garbage for each
  write.
- **An append needs no search.** A page remembers its newest row, and only the cache lines after that are fetched.
- **A page of a large group is made at its full size.** It grew by a quarter at a time, a dozen times over.
- **A record stays in one page**, up to 8 kB. One value over 900 bytes gave a node a tree of pages, and the busiest
  nodes all had one, which was a quarter of the writes to nodes.
- **Buffers are used again,** for answers and for the chunks that hold old versions.

| three runs | old | new |
|---|---|---|
| applying | 38 / 38 / 38 | 29 / 30 / 30 |

That is about a twentieth of a node, whose other costs are spread thin: the kernel is over a quarter.

With 3 million nodes and 12,000 sessions a store node holds 1.9 GB, as before. It restarted in 24 s on cores that were
all busy with other work.

Fetching a checkpoint's groups 32 buckets at a time gained nothing that we could measure: a checkpoint takes 9 to 15% of
a core either way. `13f7035` has it, and `d41a863` removes it.

### The generator, and every link

Half of the generator is the kernel, mostly one `send` for each request. A fifth was Netty's objects for each socket,
which have left the cache when a session speaks only three times a second. So we wrote small amounts **straight to the
kernel**, and gave Netty only what that has no room for. A server's loops gained about 7% by it, in one run. We also let
`fleet`'s threads [take a turn every 0.5 ms](a-servers-beat.md), which counts against the service, ZooKeeper's too.

| three runs | old | new |
|---|---|---|
| a generator process, of two | 151 / 151 / 142 | 124 / 132 / 121 |

Receiving past Netty too would save another eighth of the generator, but needs a second kind of link. We did not build it.

### Collectors and flags

ZGC's heap is shared memory, for which this kernel allows no huge pages. The other collectors can have them.
There was one run of each, unless several figures are given.

| against ZGC | CPU in our own code | CPU in the collector | remark |
|---|---|---|---|
| G1, huge pages | about 10% less | | Pauses of 12 to 35 ms, several a second. |
| Generational Shenandoah, huge pages: a server | 10, 12 and 17% less | 6, 8 and 12, against 2, 4 and 6 | 0 to 7% less in all. |
| the same: a store node whose heap is half full | about 10% less | 41 against 7 | |
| Huge pages for compiled code alone | 0 to 3% less | | Within the noise, and the JVM warns. |
| Deeper inlining | 0 to 4% less | | Three or more times the compiling. |
| Promoting after one collection: a store node | | 7 and 6, against 7 and 10; 19 against 17 at full size | No clear gain. |

## Choice

We kept the changes to applying and to sending. The collector and its flags stay as they were.

## Wrong guesses

**We had expected huge pages to be the large gain, and the collector to be the p99.** Once a store node has promoted its
data, its collector takes under a tenth of a core. The p99 was [something else](../../measurements/the-interrupted-core.md).
