# One sync for a commit, while the store is quiet

2027-01-08 · current

A busy store now [takes one sync too](one-sync-at-every-rate.md), and `Carrier` has become `Shortcut`.

## Problem

A commit took two syncs in a row: the replicas' of its sections, and then the voters' of the entry that names them. A lone client's write took 2 ms where ZooKeeper's takes 0.86.
[A prototype](../../experiments/a-mirror-of-the-tree.md) that ordered a bundle on arrival took a fifth off that, a tenth off the median under load, and 2 µs of 90 off the store's CPU. It had no answer to any fault.

## Options

Only the last was built. The others were worked through on paper, and their sizes are estimates.

| option | what it needs | verdict |
|---|---|---|
| *Apart*, as in the prototype: both logs sync at once, and a voter acknowledges when it has both. | After a power failure a log may end in entries whose sections are nowhere. It must be cut back before the node votes, so the node must first read its sections. And a section that is missing may also have been trimmed, since the log's own note of what has committed lags. | It changes what a vote, a poll and a floor mean, and still syncs twice. |
| The entry waits for the local section, and `Held` goes. | Nothing new at recovery. | It saves a message and no sync. |
| The entry is written into the log of sections too, and the order log is synced lazily. | Recovery joins two logs. A new leader must find the bytes of its open entries. Each change of term, layout or room needs a way back. | It would serve any load, for about 250 lines in Raft's recovery. |
| The bytes are written into the order log's file, and leave the heap once the other log has them. | A mark of how far that has come, and an account of the disk. | Every byte is written twice, and read before a node may vote. |
| **The entry carries its sections.** | Nothing: that is Raft as the paper has it. | The bytes stay in every heap until a checkpoint, so it is only for light loads. |

Under load a round is [paced](rounds-by-the-load.md) at up to 3 ms, and the second sync is a small part of that. So we gave up the gain there, for a design with nothing new to prove.

## The argument

What a commit needs of its bytes is this: *once an entry has committed, each of its sections can be had after any failure that the store survives, until most of its replicas have a checkpoint past it.*

1. A section that is not carried has been synced by most of its replicas before the entry is made, as before.
2. A carried section is part of the entry's body. So it is in the same record, under the same checksum, in the same `Append`. Whoever has the entry has the section. Votes, polls, a rejoining node's floor and a new leader's log go by entries, and so all end where the sections end.
3. A committed entry is on most voters' disks. There are as many voters as copies, so that is as safe as most replicas.
4. No node trims an entry before most replicas of every partition have a checkpoint past it. That rule was there already, since sections cannot be applied without their entries.
5. The leader takes a section only if its set and checksum are those that the bundle's headers name. A replica uses the one that the client sent it if the id is the same, and otherwise the entry's.
6. A bundle that a dead server half sent is never ready, and holds up nobody, as before.

Whether to carry is only a matter of cost, so it may rest on gossip. The one exception is the format, since 0.3 cannot read such a body. That is taken from a committed layout, and a format never falls.

### A second reading

A reader who had not written it checked the argument against the code, and found no gap.

| point | where |
|---|---|
| 1, 6 | `Sequencer` calls a bundle ready only if each section that its headers name is durable or carried. |
| 2 | `Entry.of` copies the frames into the body, and they count in its weight. The frames are not lent ones. |
| 3 | Raft's rules are untouched. That there are as many voters as copies was not checked again. |
| 4 | `OrderNode.trim` goes by the checkpoints of most replicas. A replica that the log has passed copies its partitions, as before. |
| 5 | The leader looks a section up by set and checksum. `Lookahead.offer` takes it only by its whole id, which it works out from the bytes. |
| A replica does not log a section that it takes from an entry. | It need not: a replay has the entry again, and a peer that has the entry never asks for the section. |
| The format | A node of 0.3 opened the disks that 0.4 had written under a light load before the upgrade was confirmed. |

[Real processes](../../experiments/breaking-the-new-store.md) were killed, paused and wiped on both sides of the bound, and lost nothing.

## When it carries

`Carrier` decides, in the leader alone. Clients send what they always did.

| condition | why |
|---|---|
| Under 1 MB of sections came in this second, and in the last. Small heaps allow less. | The order log's growth makes a checkpoint due, here at most twice a minute. Counting what is not carried too keeps a busy store from carrying anything. |
| Every member is heard, and no disk is full. | The log is kept for a node that is away, and a node without room must still follow it. |
| The leader holds every partition. | Otherwise nearly every bundle waits for some other replica set. |

Replicas still log what clients send, and say `Held`, so either way works at any moment. While entries carry, they sync that log only every 8 ms, to leave the disk to the other. The first bundle that is not carried waits for that once.

## What it gains

`bench lone` ran for 2 s on three warm nodes and four servers of one 32-core machine. The sides took turns, and runs in brackets met a crowded host.

| | write p50, ms | write p99, ms | read p50, ms |
|---|---|---|---|
| With the bound set to nothing | 2.4, (3.2), (3.1) | 4.7, (7.4), (7.0) | 0.38, (0.37), (0.46) |
| Carrying | 1.6, (2.4), 1.4 | 3.8, (5.8), 3.2 | 0.36, (0.46), 0.33 |

That is about a third off. The aim was 1.03 ms, which is 1.2 times what ZooKeeper took in an earlier run, and is missed.

## Tests

`OneSyncTest` tests the bound, the format and a node that is away, and cuts the power when no replica has synced any section. Each fault of `FaultSuite` is run a second time with carrying, on the shapes that allow it, and the simulator draws the bound.
The planted defects are `store-carried-section-is-left-out`, `store-carried-section-is-not-checked`, `store-carries-before-the-upgrade` and `store-carries-without-a-bound`.

## Wrong guesses

**That the payload had to travel apart.** Every trap of the first option comes from two logs ending at different places. We spent longest on ways to join them, before asking where the gain is: in a quiet store, where the bytes are few.
