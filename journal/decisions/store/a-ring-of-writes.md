# The resolver chains its writes in a ring

2027-01-08 · current

## Problem

The resolver kept its writes in [32 generations](rounds-by-the-load.md), and a read looked into each that was newer than its version. So a backlog made every verdict dearer, on the one thread that has to work the backlog off.
Under `bench store` the resolver was two fifths of the leader's main thread.

## Options

A microbenchmark judged transactions of five reads and seven writes of random hashes. The three ran side by side on a crowded machine. Each cell has the thread's µs for a verdict, in two runs.

| Writes since the read version | 7,000 | 175,000 | 1,400,000 | 3,500,000 |
|---|---|---|---|---|
| Generations | 0.57, 0.64 | 1.00, 1.02 | 4.6, 4.8 | 13.2, 13.7 |
| Those, with a bit for each in one filter, made once a generation is much looked into ([patch](a-ring-of-writes-summaries.patch)) | 0.48, 0.55 | 1.12, 1.03 | 1.9, 2.1 | 3.6, 3.6 |
| **A ring, chained by bucket** | 0.42, 0.44 | 0.39, 0.45 | 0.8, 1.0 | 1.4, 1.5 |

## Choice

The ring. A bucket has the round of its newest write, so a fresh reader is done after one load and a branch that the processor guesses right. A write never probes. All the loads of some twenty transactions are made first, in one tight loop.
It takes 80 MB where the generations took 64. An old reader still costs up to three times a fresh one, so a backlog does not make a verdict cheaper.

## Wrong guesses

- We thought that the table had to fit a cache. A miss costs about 12 ns when many overlap. What cost more was the wrong guesses of linear probing.
- A hot hash first kept its place only within a 32nd of the ring. In the simulator's smallest ring that is eight places, so a few hot keys pushed out everything, and on slow disks no expirer could claim a slice for 17 s.
  A fixed seed found that after it had been merged. A hash now keeps its place within the newest eighth (`ResolverTest.aFewHotHashesPushNothingOutOfASmallRing`).
- A ring that had turned first aborted every older reader. [New seeds](../../experiments/what-new-seeds-found-in-0.4.md#a-ring-that-has-turned) showed locks staying for it.
