# One sync for a commit, at every rate

2027-01-10 · current

## Problem

Above 1 MB a second a commit took two syncs in a row: the replicas' of its sections, and then the voters' of the entry. [Carrying](one-sync-for-a-commit.md) the bytes in the entry avoids that, but keeps them in every heap and writes them twice.
A prototype that simply did not wait for `Held` took 1 to 3 ms off the main job's mean write. It could acknowledge a write whose bytes were on no disk.

## The design

An *early* entry is one that the leader makes before most replicas have synced its sections. It is a carrying entry whose bytes are left out of the message and of the record, because each voter has them from the client.
So a voter's Raft log is two files, and **an entry is in that log only if its sections are too.**

1. The leader orders a bundle early only if it has logged the sections itself. The entry lists them.
2. It sends the entry only to the replicas, until most of them have acknowledged it. A replica takes it only if it has logged those sections, or has heard as much itself. Otherwise it lets the message wait for 3 ms, as a network might, and then refuses it.
3. After a refusal the leader sends its uncommitted entries again, carrying. It then orders nothing early for [up to a second](what-the-disk-is-asked-for.md#one-sync).
4. The node syncs both files at once. An early entry counts as synced when both have it, or when a synced record says that it has committed.
5. At a start the node reads the sections of the early entries that no record calls committed, before it says anything. It cuts its log before the first that lacks one.

## The argument

It is to be shown that *an entry commits only when most replicas have synced its sections*, that *no acknowledged entry is cut*, and that *any leader can commit its whole log*.

| claim | why |
|---|---|
| No quorum can do without most replicas. | An entry is early only under a layout in which all partitions have the same replicas, and those all vote. By 2, a quorum with any other node in it comes after most replicas. One of replicas alone is most of them, in this layout and in the next. |
| The first majority of the replicas to acknowledge an entry has its bytes on disk. | By 2 and 4, a replica acknowledges without them only what it knows such a majority to have acknowledged. The bytes are in its log of sections, or in the record of a carrying entry. |
| Polls, the crash mark, the file `committed`, a rejoining node's floor, a seal and trimming all end where the sections end. | All of them go by `OrderLog.synced`, which is rule 4. |
| Votes and surveys do too. | They go by the log's last entry, which need not be synced, as before. By 2 and 5 the node has that entry's bytes in memory, or knows them to be durable. |
| A cut takes only entries that the node never acknowledged. | If it acknowledged an early entry, its disk has the sections or a record of the commit. Acknowledgements are for a prefix, so it acknowledged nothing after the first that has neither. To Raft the cut is a lost unsynced write. |
| A section is not missing for having been trimmed. | The log of sections is not trimmed past an early entry until a synced record calls that committed. A checkpoint is no such proof, since it can be ahead of the order log. |
| A section that is missing through damage is not taken for a torn write. | If the node cuts its log and has found damage among its sections, its log is no longer *whole*, as after damage to the order log. The same goes for a cut below the file `committed`. A cut below the crash mark makes it an old disk, and any cut ends a seal. |
| Any leader that reaches most replicas can commit its whole log. | It keeps the bytes of its uncommitted early entries in memory. A follower needs nothing but its order log to take a carrying entry. A replica [acknowledges it even if it has since lost its vote](../../experiments/breaking-the-one-sync.md). So no leader ever has to drop an entry, or ask whether one has committed. |
| A half-sent bundle holds up nobody. | If the leader lacks the section, the bundle is never ready. If only the leader has it, rule 3 costs one entry 3 ms and a round trip. |

No disk is trusted that was not trusted before. The one thing that a node can still not tell from a torn write is a disk that loses the very end of what it had synced. That now goes for the end of either file.

## Options

Only the last was built. The others were worked through on paper.

| option | verdict |
|---|---|
| Carry at every rate. | Each byte is written twice and crosses the leader's links twice more, and stays in every heap until a checkpoint. |
| Write the entry into the log of sections too, and sync only that. | It would halve the syncs. But a start must then join two logs, terms and replaced entries included. |
| Replicas tell the leader on receipt, before their sync. | No entry ever waits for a section. But it keeps the fifth message, and the same cut at a start. |
| Log any entry at once, and hold back only the acknowledgement. | A node could be elected with entries whose bytes are nowhere. It would have to prove by denials that those never committed, and a denial from an old disk proves nothing. |
| A follower fetches what it lacks, as it does for committed entries. | Consensus would then wait for the applier, which may be minutes behind or out of room. |
| **The sections are part of the entry, and only left out where they are not needed.** | Raft's own rules stay as they are. |

## What it gains

`bench fleet --simulate-store 3 --crowd` ran at 15,000 writes a second on two servers, in virtual time, with one seed. The rounds a second differed by under 9%.

| a sync takes | write p50 / p99, ms, with two syncs | with one |
|---|---|---|
| 0.4 ms | 7.7 / 10.9 | 6.9 / 10.3 |
| 2 ms | 11.8 / 16.8 | 9.5 / 12.5 |

Three real nodes and one server carried 6,000 writes a second on six cores of a very crowded host, with 3.6 cores stolen. The setting changed every 6 s within one run. The latencies are those of the median second.

| | write p50, ms | write p99, ms | the store's threads, ms of CPU a second |
|---|---|---|---|
| Two syncs | 10.9, 12.2, 10.6, 10.0, 11.1 | 25, 37, 23, 22, 40 | 848, 773, 837, 778, 849 |
| One | 9.9, 9.9, 12.8, 9.5, 8.3 | 26, 21, 28, 25, 20 | 839, 855, 763, 810, 802 |

So it takes about 1 ms off, for the same CPU. That host fell back to two syncs 22 times in the whole run of over two minutes, for a second each. We did not measure the main job.

## Why a quiet store still carries

We hoped that this one rule would replace carrying. `bench lone` took turns on three real clusters, on the same crowded host.

| | write p50, ms |
|---|---|
| Carrying | 0.74, 0.85, 0.70 |
| Early | 1.18, 0.97, 0.77 |
| Neither | 1.23, 1.08, 0.93 |

Two syncs side by side on one disk take longer than one. A store of one node and the format of 0.5 need carrying too, and so does rule 3. So both stay, and `Shortcut` chooses.

## What it costs

- A node that crashed under load reads its log of sections before it votes or answers a poll. It used to do so only before it served.
- A store of one node orders nothing early. Its note of the last write speaks of the order log alone, and a cut would look like damage.
- While a replica is away the leader waits for `Held`. Otherwise one slow log of sections would stop fresh reads as well as writes.

## Tests

`EarlyEntryTest` plays single messages to one voter. `OrderingEarlyTest` has lost and torn writes, half-sent bundles, and leaders whose logs are ahead of their sections. The fault suite on three nodes and on five copies now runs mostly on early entries.
Seven planted defects, named `store-early-*`, each fail one of those two classes. On real processes with slow disks, all three nodes were killed three times under load. One cut its log, and no answer was wrong.

## Wrong guesses

- **That a known commit could stand for a section.** It can only once a synced record says so. Otherwise the next start would cut that entry, and with it later ones that the node had helped to commit.
- **That the first tests were strict.** Three unsafe versions passed the tests that were meant for them. In one, followers fetched the missing bytes before the test cut the power. In the others no entry was early: the leader held no data, or the store had only just started.
- **That a replica which is cut off falls behind.** With five voters the log may be waiting for it, and `status` then said that the store served. The fault suite found that.
