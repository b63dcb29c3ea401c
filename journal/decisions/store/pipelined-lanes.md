# Fewer round trips in the Raft logs

2027-01-04 · replaced by [the order log](order-log.md)

## Problem

[The store](store-design.md) merges several Raft logs, called *lanes*, in numbered rounds. A round is complete only when
every lane has *sealed* it, by committing a batch for it, even an empty one. On separate machines no processor was over
60% busy, and yet a commit took 14 ms and a fresh read version 9. That was on three nodes with three lanes, at 40,000
writes a second, with a round trip of about 2 ms, so it is six round trips and four. A lane had one batch under way. So
a transaction waited for the last batch, then for its own, and then for every other lane to do both.

The cause is that MicroRaft sends a follower one append, and then nothing until that is synced and acknowledged. Nothing
could overlap, and a follower whose disk stalled heard of no commit, which held up its reads.

## Options

| option | verdict |
|---|---|
| Patch the library. | We did not. |
| Trick it with forged answers. | That would keep a leader that is cut off from noticing. |
| **Drop its appends, and send our own.** | The price is two calls past its public interface, to tell it how far the leader's own log is synced. |

## Choice

### Appends do not wait

We send the same messages as the library would, up to 8 MB ahead (`lane/Replication`). Its rules still elect, judge each
append and count the majority. A seal now leaves at once. A lane's own next batch may overlap the last after 1 ms for
each lane, since every lane must seal the round that it begins. On separate machines half of that was no better.

This also removed code. The leader streams from its disk, so a follower that has fallen behind is no longer a case of
[rejoining](rejoin.md). If the leader has trimmed past it, it starts again from where the leader's log begins.

### A fresh version in one round trip

For Raft's read index, the client asked the leader, which asked a peer. Now the client asks both at once whether they
are in the term that it last heard of. The proof is the same: two of three had no later term when the call began. The
old way stays for when this poll fails or is late, since a client that reaches only the leader should still be served.

A lane that is ahead must wait for the others before it can answer. So a client polls three lanes and takes the first.
With six nodes and three lanes on one machine, the median went from 0.85 and 0.87 ms to 0.47 and 0.51. With one lane on
loopback there is no gain to see. A leader's node also gets other lanes' batches from their leaders now, and not from
their followers. That should save half a round trip, and was not measured alone.

After the first two changes, at the same rate, six nodes took 9.4 ms for a commit and 4.3 for a fresh version with two
lanes, and 12.8 and 6.6 with six. Those are single runs, on a cluster of another shape than the one above.

### Catching up under load

At 150,000 writes a second, a node that had been down for 12 s did not catch up until the load stopped. The lanes
trimmed their logs as soon as they stopped hearing from it, so it needed a checkpoint and their whole logs. It copied
those from the leader, which also sent it the same batches to apply, over a pair of machines that carries 100 MB/s.

Now a lane keeps up to 2 GB while a node is away, the copy comes from the follower, and the node applies batches from
its own copy. On one machine, with `bench store` at 150,000 a second and the history checked, a node that was down for
10 s had caught up 11 s after its start. On separate machines, under the main job at 150,000, it took 16 s, and 24 to
35 s in a rolling restart (`246143f`).

## Wrong guesses

The tests found two mistakes in the new code. After a clock jumped back, a lane gathered transactions for as long as the
jump. And a poll had no deadline, so that the calls behind it never timed out.

### What does not shrink as nodes are added

We also drew a wrong conclusion from this table. It is `bench store` at 100,000 a second on one machine, without
compression. There was one run of each, and these are one node's figures:

| nodes, lanes | 3, 3 | 6, 6 | 12, 8 |
|---|---|---|---|
| bytes in, for each of the store's transactions | 460 | 320 | 200 |
| packets in, thousands a second | 11 | 7 | 13 |
| applying, cores | 0.42 | 0.20 | 0.12 |
| the conflict check, cores | 0.07 | 0.08 | 0.07 |

Applying halves as it should. What stays, we thought, is about 110 bytes of hashes and 0.7 microseconds for each
transaction, and the packets of each round. A doubling divides a node's bytes by 1.44 and then 1.6. So we wrote that
where the network is the limit, the goal of 1.7 is out of this design's reach. [That was wrong](../../measurements/scaling-the-store.md).

A conflict check that is divided among the nodes would shrink both. We did not build it, because verdicts would need a
further exchange between all nodes in each round, and the main job is short of round trips long before it is short of
transactions. Deriving the hashes of writes from the mutations would save only 5% of its log.
