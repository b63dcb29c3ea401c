# Fewer round trips in the lanes

On separate machines no processor was over 60% busy, and yet a commit took 14 ms and a fresh version 9
(three nodes, three lanes, 40,000 writes a second, a round trip of about 2 ms). That is six round trips
and four. A lane had one batch under way, so a transaction waited for the last batch, then for its
own, and then for every other lane to do both before it sealed the round.

## Appends do not wait

MicroRaft sends a follower one append, and then nothing until that is synced and acknowledged. So
nothing could overlap, and a follower whose disk stalled heard of no commit, which held up its reads.

We could have patched the library, or tricked it with forged answers, which would have kept a leader
that is cut off from noticing. Instead we drop its appends and send our own (`lane/Replication`): the
same messages, up to 8 MB ahead. Its rules still elect, judge each append and count the majority.
The price is two calls past its public interface, to tell it how far the leader's own log is synced.

A seal now leaves at once. A batch of its own may overlap the last after 1 ms for each lane, since every
lane must seal the round that it begins. On separate machines half of that was no better.

This also removed code. The leader streams from its disk, so a follower that has fallen behind is
no longer a case of [rejoining](rejoin.md): if the leader has trimmed past it, it starts from the leader's base.

## A fresh version in one round trip

The client asked the leader, which asked a peer. Now the client asks both at once whether they are in the
term that it last heard of. The proof is the same: two of three had no later term when the call began.
The old way stays for when a poll fails or is late, since a client that reaches only the leader should
still be served.

A lane that is ahead must wait for the others before it can answer. So a client polls three lanes and
takes the first. With six nodes and three lanes on one machine, the median went from 0.85 and 0.87 ms to
0.47 and 0.51. With one lane on loopback there is no gain to see. A leader's node is also fed by the other
leaders now, not by their followers. That should save half a round trip, and was not measured alone.

After the first two changes, at the same rate, six nodes took 9.4 ms for a commit and 4.3 for a fresh
version with two lanes, and 12.8 and 6.6 with six. Those are single runs, and not the same cluster's
shape as above.

**Found by the tests.** After a clock jumped back, a lane gathered for as long as the jump. And a poll
had no deadline, so that the calls behind it never timed out.

## Catching up under load

At 150,000 writes a second, a node that had been down for 12 s did not catch up until the load stopped.
The lanes trimmed as soon as its report died, so it needed a checkpoint and their whole logs. It copied
those from the leader, which also fed it the same batches, over a pair of machines that carries 100 MB/s.

Now a lane keeps up to 2 GB while a node is away, the copy comes from the follower, and the node is fed from
its copy. On one machine, with `bench store` at 150,000 a second and the history checked, a node that was down
for 10 s had caught up 11 s after its start. On separate machines, under `fleet` at 150,000, it
was 16 s, and 24 to 35 s in a rolling restart (246143f).

## What does not shrink as nodes are added

`bench store` at 100,000 a second on one machine, without compression. One run each, one node's figures:

| nodes, lanes | 3, 3 | 6, 6 | 12, 8 |
|---|---|---|---|
| bytes in, for each of the store's transactions | 460 | 320 | 200 |
| packets in, thousands a second | 11 | 7 | 13 |
| the shards, cores | 0.42 | 0.20 | 0.12 |
| the resolver's loop, cores | 0.07 | 0.08 | 0.07 |

Applying halves as it should. What stays is about 110 bytes of hashes and 0.7 microseconds for each
transaction, and the packets of each round. So a doubling divides a node's bytes by 1.44 and then 1.6,
and **where the network is the limit, 1.7 is out of this design's reach.** ([That was wrong](scaling-the-store.md).)

A resolver divided among the nodes would shrink both. It was not built: verdicts would need a further
exchange between all nodes in each round, and `fleet` is short of round trips long before it is short of
transactions. Deriving the hashes of writes from the mutations would save only 5% of `fleet`'s log.
