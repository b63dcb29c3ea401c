# Rounds are paced by the load, and the resolver's table fits a cache

2027-01-08 · current

## Problem

After [one thread carried a round](one-thread-for-a-round.md), a node still paid about 0.7 ms for each, and made one every millisecond or sooner at any rate above a thousand writes a second.
In a profile of the main job at 44,324 writes a second, on a crowded host, the leader's resolver took 4% of all three nodes' CPU, checking sections 2.6% and pushes 1.9%. Encoding and sending commits took 4.1% of the servers'.

## What was built

1. **`Pace`** sets the gap between a log's syncs from the rate of transactions over the last 20 ms. There is none up to 2,000 a second, 1.5 ms at 4,000, and nearly 3 ms from 20,000 on. The leader's entries and each node's sections follow that one rule.
2. **The resolver keeps its writes in generations** (`RecentWrites`), each a hash table of at most 2 MB. A write touches one cache line of the newest, where it moved up to three lines of a table of 40 MB.
   A read looks into each generation that is newer than its version: one or two as a rule, and at most 32. The largest table now takes 66 MB.
3. A transaction is encoded in one pass, a bundle is written into buffers that are used again, and a section is checked without a slice for each run.

## Not chosen

| option | verdict |
|---|---|
| A gap that grows with the last entry's transactions, as before, but faster | Not built. To hold 2 ms at 4,400 a second it needs 0.5 ms for each, and then five clients that wait for their answers get the whole gap. A rate falls when such clients are held up, and so limits itself. |
| Sync the sections in step with the entries | Not built. On paper it saves one sync's time of a commit, and nothing where a round trip is as long as the gap. |
