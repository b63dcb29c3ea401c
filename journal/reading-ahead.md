# Fewer round trips for a write

**The problem.** A write is a read, a commit and a read, one after the other. On six store nodes those took 3, 11
and 3 ms when idle, and 14, 38 and 14 at 150,000 writes a second. The last read fetches the loop's feeds, so that
events go before the reply, and the [tallies](hot-keys.md) of a set. A lock's create had a fourth trip, because its
name is known only once its parent has been read. All numbers here are measured.

## The last read, during the commit: built and removed

| option | fault |
|---|---|
| Send the queries with the commit. | Each transaction would read the feeds again, and the leader holds only its own partitions. |
| Let the write conflict with its session's log, so that it needs no feed. | On paper nearly 2% of `fleet`'s writes would abort, which is the p99. |
| **The leader names the round as it appends. The loop reads at that version, and the read waits for it.** | Two more calls in the contract, which FoundationDB would ignore. |

The last is c3e412c, some 250 lines, and 6856dce removes it. The simulator passed 60 seeds with it.

With every frame that a node sends held for 1 ms, old and new side by side at 2,000 writes a second, two stages each:

| ms | write p50, before | with it | write p99, before | with it |
|---|---|---|---|---|
| three store nodes | 16.1 / 16.8 | 14.5 / 14.8 | 24.6 / 26.5 | 25.6 / 22.7 |
| six | 19.1 / 18.8 | 17.9 / 17.5 | 31.9 / 28.7 | 28.9 / 27.3 |

On one machine, `fleet` with a million nodes at 50,000, alternated six times each. The host was often crowded, so each
run's wait for it is given:

| | write p99, ms (core-seconds waited) |
|---|---|
| before | 136 (184), 34 (25), 52 (3), 44 (18), 20 (2), 141 (67) |
| with it | 41 (29), 1,458 (319), 38 (3), 23 (2), 40 (65), 257 (132) |

**I had expected a fifth, and got a tenth** on a slow network and nothing that I could see on one machine. My
explanation, not tested: the hint itself takes a round trip, and a follower can answer only once it hears of the
commit. A tenth does not bring 25 ms within reach on the machines that we have. So the contract stays as small as it was.
It was not tried on separate machines.

## A lock's create in one read: kept (2c9c3ad)

The first read now also fetches up to 32 nodes and 32 follows that have the create's prefix (`Namesakes`). If neither
list is full or has the name, the name is vacant. The transaction's conflicts are what they were.

Three alternated runs at 60,000 writes a second: a server made 1.54 / 1.42 / 1.53 reads for each commit before, and
1.26 / 1.31 / 1.44 after. Write p99 at 50,000 was 53 / 210 / 21 ms before and 36 / 42 / 20 after, but the host spoilt the
first two runs of the old code. So the trip is gone, and what that is worth is not shown.
