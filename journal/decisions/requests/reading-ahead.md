# Fewer round trips for a write

2027-01-04 · replaced by [two trips for a write](two-trips.md)

## Problem

A write is a read, a commit and a read, one after the other. On six store nodes those took 3, 11 and 3 ms when idle, and
14, 38 and 14 at 150,000 writes a second. The last read fetches the event loop's [feeds](../watches/feeds.md), so that events go
before the reply, and the [set records](hot-keys.md) from which a set learns its version. A lock's create had a fourth
trip, because its name is known only once its parent has been read.

## Options

### Making the last read during the commit

| option | fault |
|---|---|
| Send the queries with the commit. | Each transaction would read the feeds again, and the Raft leader holds only its own partitions. |
| Let the write conflict with its session's log, so that it needs no feed. | On paper nearly 2% of the main job's writes would abort, which is the p99. |
| The leader names the commit's version as it appends. The loop reads at that version, and the read waits for it. | It adds two calls to the store contract, which FoundationDB would ignore. |

We built the last as `c3e412c`, in some 250 lines, and the simulator passed 60 seeds with it. We ran old and new side by
side at 2,000 writes a second, for two stages each, with every frame that a node sends held for 1 ms:

| ms | write p50, before | with it | write p99, before | with it |
|---|---|---|---|---|
| three store nodes | 16.1 / 16.8 | 14.5 / 14.8 | 24.6 / 26.5 | 25.6 / 22.7 |
| six | 19.1 / 18.8 | 17.9 / 17.5 | 31.9 / 28.7 | 28.9 / 27.3 |

We also alternated them six times each on one machine, under `fleet` with a million nodes at 50,000 writes a second. The
host was often crowded, so each run's wait for it is shown:

| code | write p99, ms (core-seconds waited for the host) |
|---|---|
| before | 136 (184), 34 (25), 52 (3), 44 (18), 20 (2), 141 (67) |
| with it | 41 (29), 1,458 (319), 38 (3), 23 (2), 40 (65), 257 (132) |

### A lock's create in one read

The first read can also fetch up to 32 nodes and 32 subscriptions that have the create's prefix (`Namesakes`). If
neither list is full or has the name, then the name is free. The transaction's conflicts are what they were.

In three alternated runs at 60,000 writes a second, a server made 1.54 / 1.42 / 1.53 reads for each commit before, and
1.26 / 1.31 / 1.44 after. Write p99 at 50,000 was 53 / 210 / 21 ms before and 36 / 42 / 20 after, but the host spoilt
the first two runs of the old code.

## Choice

We removed the first (`6856dce`). It saved a tenth on a slow network, and nothing that we could see on one machine. A
tenth does not bring the goal of 25 ms within reach on the machines that we have, so the contract stays as small as it
was. It was not tried on separate machines.

We kept the second (`2c9c3ad`). The trip is gone, but what that is worth is not shown.

## Wrong guesses

**We had expected the first to save a fifth.** Our explanation, which we did not test, is that the leader's hint itself
takes a round trip, and that a follower can answer only once it hears of the commit.
