# The Raft library

2027-01-04 · replaced by [a Raft of our own](consensus.md)

## Problem

[The store](store-design.md) needs replicated logs. Elections and commit rules are where the subtle bugs live, so we
wanted them from a library. It had to be quick at the tail, fail over well within a second, never let a deposed leader
answer a read, and run in our deterministic simulator, which means that it must take its threads and its clock from us.

## Options

Four Java libraries were tried before the project began, so this table is [given](../architecture/goals.md). Each ran as three processes
with real fsync, on 1,000 entries of 32 kB a second. The runs were short, and MicroRaft's trial had a log of its own
with no recovery, which flatters it.

| figure | [MicroRaft](https://github.com/MicroRaft/MicroRaft) 0.9 | [Ratis](https://github.com/apache/ratis) 3.3.0 | [JRaft](https://github.com/sofastack/sofa-jraft) 1.4.1 | [Aeron](https://github.com/aeron-io/aeron) 1.49.3 |
|---|---|---|---|---|
| commit p50 / p99, ms | **0.85 / 1.9** | 1.3 / 6.5, or tuned 1.0 / 5.7 | 1.5 / 4.5 | 1.1 / 3.4 |
| cores when busy / idle | **1.1 / 0.02** | 2.3 / 0.07 | 2.4 / 0.26 | 3.4 / 2.1 |
| peak MB/s | **228 to 481** | 131 to 265 | 57 to 67 | 81 to 87 |
| gap after `kill -9`, ms | **216 to 281** | 250 to 521 | 348 to 592 | 778 to 1,549 |
| a follower hears of a commit | after 0.15 ms | at the next append | at the next append | after 0.16 ms |
| stale reads from a deposed leader | 0 of 10 | **7 of 10** | 0 of 10 | not tried |
| runs in a deterministic simulator | yes: 99,421 power losses, no violation | no | no | not examined |
| a node returns with an old or empty disk | diverged (empty) | lost entries | lost entries | not tried |

Against MicroRaft stood that it has one maintainer and no Jepsen report, and no log, transport or snapshot transfer of its
own. Its version 0.7 gave stale reads in 102 of 300 simulated runs (also given), so no older one will do.

The fifth option was to write Raft ourselves. We did not try it, though it would have been little more code than the
adapter.

## Choice

We took MicroRaft 0.9, for elections and commit rules alone (`lane/Consensus`). Reading its source decided the rest:

| what it does | why that hurts | what we do |
|---|---|---|
| It sends a snapshot to a follower that is behind its in-memory log. | The snapshot would have to carry gigabytes of untrimmed entries through the heap. | Snapshots are empty and never travel. The follower stops Raft, copies the log, and starts it again. |
| It keeps every entry since its last snapshot in the heap. | The heap would fill at 100 MB/s. | Its entries are empty, and their bodies are in our log. |
| It syncs on the Raft thread. | The leader's slow sync delays a commit that two followers could make, and reads wait for any sync. | Another thread syncs. The leader's flush task, or the follower's acknowledgement, is held back until it has. |
| It searches back by one entry a round trip. | That took 1.9 s for 3,000 entries (given). | A follower that does not match answers with its commit index. |
| It confirms reads with appends, one in flight. | Reads would wait for syncs, and writes for reads. | We have our own read index (`lane/Freshness`). |
| It catches what our code throws, and goes on. | A full disk would be one line in a log. | We catch it first, go silent, and throw it again outside. |
| It takes its timeouts in whole seconds. | We want to give up on a leader after 400 ms. | Its clock runs ten times too fast. |
| It moves its log's start backwards if it snapshots soon after a restored snapshot. | It would then take missing entries to be there. | We choose the interval so that this cannot happen. |

The last row is from reading, and we never let it happen to see. The read index was the one piece of Raft that we wrote
again at first. It is short, and both a scripted test and the fault simulations aim at it. The members never change: see
[coming back with an old or empty disk](rejoin.md).

## Wrong guesses

**That a small adapter would do.** Each step for speed took more of Raft away from the library:

| commit | what we took over | why |
|---|---|---|
| `841ad0a` | The timing of elections | The fast clock shrank its random 100 ms to 10, and [two candidates split the vote seven times](../../measurements/store-on-separate-machines.md#failover). |
| `eecaba2` | A follower's syncs | [Reads waited for them](store-bottlenecks.md). |
| `7bbad99` | The sending of appends, which replaced the first, third and fourth rows above | It allows [only one in flight](pipelined-lanes.md). |
| `da038e2` | Bringing back a follower that has fallen behind the leader's log | The library's way is a snapshot. |

By `c05ab9a` the adapter and our appends were about 730 lines, the size of a Raft of our own. They cast to the library's
implementation class, set a field of its leader's state, and drop every append that it sends. We found no wrong answer
that came of this, but any upgrade of the library would be a risk to safety.

**That it failed over well on any disk.** Our timeouts were constants. After the round an
independent check added 70 ms to the fsyncs of two nodes of three, with no node down. Writes stopped until the delay was
lifted, 1,500 terms later (given).
