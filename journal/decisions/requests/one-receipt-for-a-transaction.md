# One receipt for a transaction

2027-01-08 · current

## Problem

On the main job at 60,000 writes a second, applying took 33 of the store's 75 µs for a write, serving reads 4, and checking conflicts 1. Applying costs cache misses for each *group* of keys that it touches, on each of three replicas.
So we counted what a write asks of the store, by the space of its keys. This is one run in virtual time, of 83,000 writes with their reads, in which each write had a transaction to itself.

    bin/signalbox bench fleet --simulate 2,2.5,4 --seed 1 --sessions 16000 --nodes 400000 --locks 5300 --services 8000 --rate 40000 --seconds 3 --warmup-seconds 3

| For one write | Groups written | Their bytes | Scans | Conflict entries |
|---|---|---|---|---|
| Nodes, and lists of children | 1.81 | 417 | 3.99 | 2.66 |
| **Receipts, and the sessions' states** | **1.02** | **168** | 0.01 | 2.01 |
| Session logs and feeds | 0.92 | 72 | 0.02 | |
| What sessions own | 0.31 | 25 | | |
| The count of nodes | 0.30 | 4 | | |
| Heartbeats (0.37 rows) | 0.18 | 21 | 0.01 | 0.05 |
| Subscribers | 0.01 | 1 | 1.66 | 1.65 |
| Quotas, backups and persistent watches, once for a transaction | | | | 3.00 |
| All | 4.55 | 708 | 5.70 | 9.38 |

A receipt is nearly a quarter of what is written, and is read only after a failure. Each lies in its session's group, which is cold.

## Options

We weighed these on paper, and built the last.

| Option | Why, or why not |
|---|---|
| No receipt, and hang up after an unknown outcome | Each failover of the store would drop thousands of connections. |
| The store tells any outcome later | It costs the built-in store nothing. But FoundationDB would need a marker all the same, and neither remembers through a restart of the whole store. |
| A marker for each transaction, in a group of its loop | That group is warm. But it is a new table, which somebody must clear after a server's death, and a cleared marker must not pass for one that was never written. A create of an ephemeral would need its receipt too. |
| **One batch's receipt stands for its transaction** | No key is new, and no stored byte changes. A write that is alone in its transaction is just as it was. |

## Choice

A receipt has three jobs.

1. **It keeps two copies of a batch from both committing.** A first attempt on the batch's own loop has no other copy, as long as none is made before its outcome is known.
2. **It keeps the replies** if whoever decided them dies. That loop has them in memory, and its connections die with it.
3. **It aborts a session's termination** that has not seen a new ephemeral or subscription. A batch that makes one still writes its own. So servers of 0.3 can end our sessions, and no format is needed.

In a transaction that unrelated first attempts share, the first batch is the *holder*, and writes its receipt as ever. The others only depend on their sessions' states, so each is still fenced by a reconnect or an expiry.
After an abort each goes on alone, with receipts. After an unknown outcome all wait for one `Doubt`, which reads the holder's entry:

- If the receipt is there, its versionstamp completes everybody's replies.
- If not, it writes that key, which aborts the attempt should it still arrive. Then each is tried again.
- If the holder's session has been forgotten, or a later connection has written over the receipt, nobody can tell. The attempt cannot commit any more, and the connections are closed, as when a count has been forgotten.

**The costs.** The last case is new: a client can get `CONNECTIONLOSS` because of a stranger. It takes a server that has lost an outcome, and then stays away until another of its clients has moved and written. And an attempt that did not commit takes two more trips before it is repeated.

| `CostTest`, in a crowd | Mutations | Conflict entries |
|---|---|---|
| A set | 3.19 to 2.19 | 6.37 to 5.38 |
| A lock cycle, which also [shares its delete's transaction again](one-read-for-a-turn.md) | 15.67 to 13.67 | 20.85 to 17.86 |

`SharedReceiptTest` has each case, and two planted defects. One of those first went uncaught, since its test waited until the old attempt was too old to commit.

The gain on the main job was counted, and not timed.

## What stays, and why

| Idea | Verdict |
|---|---|
| Subscribers in the node's group, so that one scan gets both | The old objection, that sets would conflict by group, can be met by one key that every subscription writes. But subscriptions of 0.3 may live for ever, so both layouts would be read until all had been moved. And a scan has one limit: subscribers before the node could crowd it out, and those behind it lie among the chunks that a getData wants. An empty scan is the cheapest kind. We put all 1.66 at about 2 of the 245 µs that the machine spends. |
| One row for a whole batch of heartbeats | A termination must conflict with the heartbeat of one session, and with no other's. Only a bound on time could replace that, and no-early-expiry rests on none. |
| Renew a lease after 1.3 s and not 1 s | It saves 0.07 rows of a write, and leaves a commit 0.2 s before replies wait. |
| One key for quotas, backups and persistent watches | They are paid once for a transaction, and the whole resolver takes 1 µs. |
| Fewer rows for events | The session log is the promise *resumable*, and the feed is what delivers. |
