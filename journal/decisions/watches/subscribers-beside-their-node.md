# Subscribers beside their node

2027-01-10 · current

## Problem

A write read its node, and then looked in one or two other groups for who watches it. Nearly always it found nobody. [The same work cannot be done much more cheaply](../../measurements/the-main-job-after-the-first-changes.md), so we counted what each query and conflict is for.
[A patch](subscribers-beside-their-node-census.patch) makes the model of the store count them by space and item.

    bench fleet --simulate 2,2.5,4.5 --seed 1 --sessions 8000 --nodes 400000 --rate 16000 --seconds 6 --warmup-seconds 2

| Scans for a write | Before | Of which found a row | After |
|---|---|---|---|
| Nodes, for writes and for the 1.8 reads | 3.18 | 3.13 | 3.18 |
| Subscribers to data | 1.10 | 0.12 | 0 |
| Subscribers to children | 0.45 | 0.08 | 0 |
| Listings | 0.52 | 0.51 | 0.51 |
| A sequential name's node, and its subscribers | 0.20 | 0 | 0.20 |
| The servers' chores | 0.12 | | 0.12 |
| **All** | **5.57** | | **4.00** |

| Conflicts for a write | Number | What for | Can it go? |
|---|---|---|---|
| A node's identity | 1.40 | It exists, with this ACL | No |
| Its last change of children | 0.90 | A set's Stat must not be older than an event that was sent | Only if each create and delete wrote one key more, on three nodes |
| Its content, or its count of children | 0.35 | Versions, and sequential names | No |
| Subscribers | 1.64 | One who comes meanwhile must get the event | No. Each is now a key in a group that the transaction has anyway, in place of a range in another |
| The session's state | 1.00 | It has not ended or moved | No |
| Its receipt, a backup's start, a new persistent watch, a new quota | 4.1 for a *transaction* | | Virtual time has a transaction for each write, and the real load 0.27. The last three could share a key, and save 0.5 a write. But they are a few hot slots of the leader's table, and a registration would then have to abort more. Not built |

So the conflicts stay, and the scans for subscribers go.

**On real processes the gain could not be seen.** One store node and one server carried 10,000 writes a second from 4,000 sessions, on six cores of a machine whose load was 83 to 132. Old and new took three turns each, and other tests shared those cores in the first. The compilers' threads are left out.

| µs of CPU for a write | Before | After |
|---|---|---|
| The server | 85.7, 98.3, 92.6 | 87.1, 89.4, 90.5 |
| The store | 34.9, 39.6, 36.6 | 35.4, 35.3, 36.0 |
| The generator, which did not change | 41.8, 49.4, 46.7 | 44.5, 44.2, 43.9 |

The means fell by 3 to 4%, and so did the generator's. We had expected about 4 µs in all. A set in a crowd allocates 3% less, and aborts were 166 before and 176 after, of 103,000 commits.

## Options

A group is scanned only forwards. A read of data needs a node's rows and its chunks in one range, and a write needs its rows and at most nine subscribers of each kind.

| Option | Verdict |
|---|---|
| A flag in the node that says "has subscribers" | It needs no new lists, but a fifth of the writes would take a second trip, and so would all that share their transactions. |
| One row in the node that lists up to nine | Subscribing would no longer be blind, and a herd's members would abort each other. |
| A filter of the watched paths in every loop, as for persistent watches | Every lock's waiter would have to tell every server. |
| Subscribers ahead of the node | A herd would hide the node. |
| Between the node and its chunks | Every read would fetch the herd, or big data would take two trips. |
| **Behind the chunks** | Chosen. Reads are as they were. A write's scan has a limit in rows and in bytes, and whatever it has not reached is an ordinary miss. |

A delete clears a node only as far as its chunks, so subscriptions outlast it, and a missing node's group simply has nothing else.

**The price.** The built-in store abridges the chunks that lie in the way, but each counts as a row. So a write takes one more read if its node has over 1.5 MB of data, or somewhat less with watchers. On FoundationDB that begins at about 80 kB, and up to one chunk is fetched in vain.
A create or a delete takes one more if a node has over some 20 watchers of its data, since those hide the watchers of its children.
We could have sent that change to the shared feed unseen, but then a busy directory would be told to every server for nobody. Subscribing, moving and unsubscribing each have one more mutation, in a group that they write anyway.
The delete of a watched node no longer frees its group, some 100 bytes and its path, since the subscribers keep that. They had a group of their own before, so the store never holds more than it did. `OverfullStoreTest` failed by those bytes, and now charges them to the subscription.

### Conflicts

The built-in store knows a range only by its group. So a range over the subscribers would make all sets of a node abort each other, which [they must not](../requests/hot-keys.md). Whoever changes a list therefore clears a key that is never there, one for each kind, and writers depend on that.

The reverse holds too. A transaction that used all of a node depended on a range, so any subscriber would have aborted a `setACL`, a read among writes, or a herd's delete. It now depends on three keys, with one of which each counter changes.
A delete that depends on both lists as well keeps its one range. Five keys would have made a multi of a megabyte of deletes too large, by arithmetic.

## The migration

| Layout | A subscriber writes | A writer reads, and depends on |
|---|---|---|
| `APART`: the format 0.5 | The old row | The old list |
| `MIGRATING`: confirmed | The new row, and clears the old | Both |
| `WITH_NODE`: marked, as a new store is | The new row | The new list |

A transaction goes by the layout that its loop knows as it decides, which is that of its read version or a later one. The server with the lowest id moves the old rows, 256 to a transaction, and then sets the mark. It finds them through the sessions, because the built-in store scans across groups slowly.

No event is lost (*event-first* and *resumable*), for these reasons. `SubscriberMigrationTest` has a case for each but the fourth. Those of 1, 2, 3 and 5 fail if their rule is taken out.

1. **An old writer meets a new subscriber.** That clears the old row even if there is none, which aborts the writer.
2. **An old subscription commits late.** No such transaction is blind. So the migration first waits until the store itself calls a version from after the confirmation too old. A wait by the clock alone would fail in a store that was paused. From then on no old writer can commit either.
3. **A writer of `MIGRATING` meets a subscriber of `WITH_NODE`,** who leaves the old row alone. The writer depends on the new list too.
4. **A writer knows of the mark, but reads from before it.** Any row that was moved since then has cleared the key on which it depends.
5. **A step meets a reconnect.** It depends on each old row that it moves, and the reconnect clears that.
6. **A load meets the confirmation.** It keeps to the layout that it found under its lock. The mark is set only if no load has run since the pass began.

Backups, moves and promotions carry only a session's own rows, from which a load derives the lists. So no file has changed.

We did not make it a step of `upgrade --confirm`. That would have had to wait out the old transactions and the pass, and to be run again after an interruption or a load.

On real processes, three store nodes and two servers of 0.5 were replaced one by one under `bench fleet`, with 1,500 sessions and 1,000 writes a second, and then confirmed. The mark came 7 s later, and no second's p99 near then was over 32 ms.
The benchmark, which looks for missed events at its end, found no wrong answer among 154,000 events.
