# What the rest of the protocol costs the main job

2027-01-04 · current

## Problem

ACLs, persistent watches, containers, backups and metrics [were allowed](../decisions/architecture/goals.md) to cost the main job, `fleet`, 5%.
They arrived mixed with work on speed, so no pair of commits shows what they cost.

## Options

We made a scratch build of `8c8d6e0` with their part of a request taken out:

- the ACL checks, a delete's conflict on its parent, and the credentials in a forwarded request
- the read of [the table of persistent watches](../decisions/watches/standing-watches.md), and its conflict keys
- the read of [the backup's key](../decisions/recovery/backup.md), and the conflict on it
- the look, on each write, at whether a node is a container or has a TTL
- the timing of requests and of calls to the store, and the sample of hot paths

We compared the two builds in three ways. Each cluster had three store nodes and two servers, on 18 cores that nothing
else was meant to use. The machine's other 14 were busy. All runs exited 0. CPU is that of all five nodes, less the JIT
compiler's.

| way of comparing | with the features | without | they cost |
|---|---|---|---|
| **In turn**, at 25,000 writes a second: µs of CPU a write | 335 / 337 / 349 | 324 / 307 / 337 | 5.5% |
| **Both at once** on the same cores, at 15,000 each: the same | 353 / 367 / 376 / 368 | 355 / 365 / 378 / 366 | -0.6% to 0.5% |
| **Both saturated**, on six cores each, swapped each time: writes a second | 25,395 / 23,786 / 26,688 / 26,480 | 23,202 / 24,200 / 25,875 / 26,724 | -9% to 1.7% |

**The first row is over the limit, and we do not believe it.** One build differs from itself there by 10%, because the
machine drifts from minute to minute. Running both at once cancels the drift, and then four pairs agree within 1%. But
that could flatter: at a fixed rate, a server with more to do makes larger batches. So the last row asks what the limit
is about, which is the most that a cluster can carry. It is noisier, and its worst pair loses 1.7%. A profile puts 0.8%
of all CPU in the code for persistent watches, the backup and the metrics, which leaves out their work in the store.

### Again, on the final code

We compared commit `ed6f499` with a scratch build of it that lacked the ACL checks, the table of watches, the backup's
key, the look at TTLs, the timing and the hot paths. Two fresh clusters ran at once, each on 15 cores with its
generator, and swapped cores each time. Each had three store nodes and one server of three event loops, and ran

    bin/signalbox bench fleet --connect ... --strict --keep --sessions 12000 --nodes 200000 --threads 4 \
      --rate 10000,20000,60000 --seconds 7 --warmup-seconds 3

| core-seconds waited for the host | of 60,000 offered, writes a second: with | without | they cost | at 20,000, write p50 / p99 in ms: with | without |
|---|---|---|---|---|---|
| 61 | 27,807 | 29,294 | 5.1% | 15.6 / 71 | 12.2 / 44 |
| 12 | 29,888 | 30,292 | 1.3% | 11.0 / 35 | 9.6 / 23 |
| 1 | 32,088 | 31,613 | -1.5% | 7.2 / 17 | 6.9 / 14 |

All runs exited 0. **The median is 1.3%, and one pair of the three is just over the limit**: the one with the busiest
host. That agrees with the estimate above, and does not sharpen it. Latency was higher with the features in every pair.

An earlier set was spoilt by a crowded host (351 to 480 core-seconds of waiting in each run), so we took the one above.
It began at 20,000 with no gentler stage, and five of its six clusters could not carry that: 15,503 / 13,229 / 17,982
with the features, and 15,337 / 12,331 / 20,006 without. The last went on to 22,786.

## Choice

The cost is **about 1 or 2%**, and too small for this machine to say which. So we changed nothing. We had meant to read
the backup's key once for each event loop and version, and not in each transaction, and we left that undone.

This is the cost to those who use none of it. In `fleet` every node has the open ACL, nobody has a persistent watch, and
no backup runs. [TLS](../decisions/security/tls.md) and [a running backup](../decisions/recovery/backup.md) cost more.

## Wrong guesses

We began by running the builds in turn, which on a shared machine cannot show a difference of a few percent.
