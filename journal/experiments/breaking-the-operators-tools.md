# Breaking the operator's tools

2027-01-08 · current

## Problem

Limits, evictions, bans, `top`, `du` and SIGHUP had been tested only by their builders. We followed the guides and runbooks on real processes, with stock Curator 5.9, kazoo 2.8, Go, C and Node.js clients, and then read the code.
The machine had two or three times more work than cores, so times in real seconds are upper bounds.

## A lock that could not be released

Each client had a timeout of 9 s, and kept 25 or 100 sets outstanding under a limit of 10 a second. After 20 s it released a lock. The delete [kept its turn](../decisions/capacity/limits-for-tenants.md), so behind 100 calls the hang-up always came first.

| The release took | Behind 25, before | Behind 100, before | Behind either, now |
|---|---|---|---|
| Curator | 2.5 s | 8.4 s, and three hang-ups | 0.1 s at most |
| kazoo | 2.5 s | It was still trying after 39 s, and still had the lock. | Under 0.1 s |
| Go, C, Node.js | 2.5 s | It failed with `CONNECTIONLOSS`. | 0.2 s at most |

| option | fault |
|---|---|
| Commit the delete first, and answer it in its turn. | A write would take effect after its lock was released. |
| Always let the calls ahead go on credit. | A stock of ephemerals would undo the limit. |
| Charge the credit as a large multi is charged. | The next calls would wait twice as long, and be hung up on. |
| Always refuse the calls ahead. | A client whose threads take locks would get errors, where it should only be slowed. |
| **One credit at a time, paid off with 12% of the rate. Refuse only calls that a hang-up would have failed.** | Chosen. While a credit is owed, a release waits in its turn, but is not lost. |

After a refusal only releases are served, and then the connection ends. Others can never see a later write without an earlier one, but for the loss of an ephemeral, which they must always expect.
The refusal is `OPERATIONTIMEOUT`. After `CONNECTIONLOSS` a client might conclude from the delete's success that its earlier writes had happened.

Sixty kazoo threads that kept taking locks under a limit of 100 got 94 to 102 writes a second, also while a server was paused and a store node killed. Their releases took 0.34 s at the median, since the credit was always owed.

We left pings alone. None of the five clients lost its connection for a late answer, or its session in 35 s of hang-ups. An answer that overtakes [costs some clients their sessions](../decisions/clients/answers-in-the-order-of-asking.md).

## Rates

Each load ran for 30 s on three servers. These are its replies, as a fraction of the limit.

| Load | Fraction |
|---|---|
| Even, uneven, one session, watches, multis, read-only multis, bytes either way | 0.99 to 1.02 |
| Limits of 1, 2 and 5 a second | 1.02 to 1.07 |
| A pipeline of 2,000, which is hung up on every 4 s | 0.93 |
| Multis of ten seconds' worth | 1.00, but each server passed one at once |
| A session that goes to the next server after 5 or 40 requests | 0.78. This stays. We think that it leaves before its server's share has grown. |
| 90 sessions that each read one node of 100 kB | 2.12, and 6.9 in the first 5 s. Now 1.05 and 1.2. |

A connection's first read was charged only for its request. It now leaves a deposit, of the size of the last reply that its limit counted.

## What else was wrong

| Fault | Now |
|---|---|
| A store with a full disk was still full 50 s after all its data had been deleted. Deletes add too little to the log to make a checkpoint due. | On a full disk, 16 MB less data makes one due. |
| Half a second after an order, only 2 to 10 of 12 servers had it, in virtual time. We had seen clients get 2,000 writes past a new limit, and wrongly put that down to the machine. | Each tick asks a serving loop's tail. Only reading that tail made it worse, since a marker moves no watermark. |
| SIGHUP took an empty file, as during a save, for one of defaults. That would turn the audit log off. | A file that no longer names the store is refused. |
| `--address` took any prefix, so a ban on `10.4.7.19/3` would have covered an eighth of all addresses. | It is refused. |
| Without a locale, `du --json` printed `?` for `é`, and `--user José` found nobody. | The launcher then takes UTF-8. |
| An order started a node's collector and compiler, and took 3.2 s of CPU. | It takes 1.8 s, and ends after 1.4 s. The nodes' ahead-of-time cache would save 0.25 s more, for three more options. We left that. |
| The runbook for a full store began with a hard quota, whose refusal ended our kazoo. | It begins with a limit. |
| ZooKeeper's `*` was no list of words. | It is. |

## What held

- Holders in all five clients were evicted while their server was well, paused, cut off or killed, and were banned. Each had reported the loss of its connection at least 4 s before its node went. The exception is Node.js, which does not notice a paused server.
- Four kazoo clients took 195 turns at a lock, with no overlap, while nine evictions raced them. Eight were refused because the holder had changed.
- In a store with full memory or a full disk, `status` named the subtree, and locks, small writes, `du` and all orders worked.
- Limits and a ban came through a backup and a restore. The runbooks for a lost zone and a deleted subtree worked.
- Some fifty misspelt or oddly written arguments and twenty files gave the meant result or a clear error. Names with markup and control characters stayed text, and the console hid what ACLs hide.

We did not try FoundationDB, imported sessions in the listing words, a flood at twice the peak, or the cost of unreached limits.
