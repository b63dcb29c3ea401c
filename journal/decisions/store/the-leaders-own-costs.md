# The leader's own costs at a million writes a second

2027-01-10 · current

**The problem.** One thread of the leader decodes each bundle's headers, counts the replicas that hold its sections, and judges its transactions. At the main job that is a sixth of a core. At 1,000,000 writes a second from 64 clients to 24 nodes it is one and a half cores, and more when reads are old.

**The method.** [A driver](the-leaders-own-costs.java) feeds the real `Sequencer` and `Resolver` with bundles that are shaped like the main job's, on one thread and without sockets. The figures are that thread's CPU time, in three runs each, side by side on a crowded Xeon.
Every variant gave the same number of sums as the old code. The *lag* is the age of a transaction's read.

| Change, each by itself | Counting `Held`, cores | Judging a write at 150,000, µs | At 1,000,000, with a lag of 10 ms | 100 ms | 300 ms |
|---|---|---|---|---|---|
| None | 0.27 to 0.30 | 0.97 to 1.02 | 1.09 to 1.21 | 1.86 to 1.98 | 3.88 to 4.10 |
| **Holders by section** | **0.21 to 0.23** | 0.99 to 1.01 | 1.08 to 1.24 | 1.74 to 2.02 | 3.70 to 4.09 |
| Eight times the buckets | 0.26 to 0.30 | 0.86 to 0.88 | 0.95 to 1.08 | 1.35 to 1.44 | 2.42 to 2.63 |
| Runs of one key's counts, passed in one step | 0.29 to 0.31 | 0.96 to 1.07 | 1.13 to 1.30 | 1.68 to 1.91 | 3.08 to 3.66 |
| None, later, at a load of 150 | 0.19 to 0.29 | 1.00 to 1.04 | 0.93 to 1.26 | 2.14 to 2.30 | 4.29 to 4.78 |
| A second prefetch, of each chain's first write | 0.26 to 0.28 | 0.92 to 1.13 | 1.14 to 1.29 | 2.02 to 2.24 | 3.72 to 4.40 |

**The choice.** Only the first is kept. A bundle had one list of all its holders, which each `Held` searched once for a repeat and once for each section. Now each section has its own list, and a bundle is looked at only when a section has its majority.
A bit for each replica would be smaller still, but a replica's place depends on the layout, which may change while a section waits for its headers.

[The others](the-leaders-own-costs.patch) were not kept.

- **More buckets** gain the most, but take 112 MB more, and the table reaches its full size on a heap of only 256 MB. They need a size that follows `store.memory`, and would lengthen every start. That should be decided when the resolver gets a thread of its own.
- **Runs of counts** save a seventh, only in a backlog. That is too little for a subtler sum, where a mistake is a wrong version in a reply.
- **The second prefetch** was meant to gain what the buckets do without their memory, by overlapping the misses. It gained nothing that shows. So the cost is probably the mispredicted steps along the chains, which we did not measure.

The leader is still full well below a million. Judging needs a loop of its own, which [came next](the-leaders-threads.md), together with the buckets.
