# Limits are paid for before a step begins, from shares that follow use

2027-01-08 · current

## Problem

A flood of sets took a neighbour's p99 from 8 to 50 ms, and nothing could hold it back. A limit must hold for all servers together, however clients are spread, and cost nearly nothing while it is not reached.

## Where the rules are kept

| option | fault |
|---|---|
| As nodes under `/zookeeper`, like quotas. | Backups would come free. But a super user could change them, an imported tree brings its own ACLs, and an export would carry them. |
| A key that each server polls. | Every cluster pays for the poll. |
| **One value outside the tree, and a marker in the tail.** | Chosen. A backup needs a new kind of item, which each of its rounds reads again. |

A misspelt limit holds nobody back and looks as if it did. So a path must exist and a user must be connected, unless `--force` is given.

## Where a call waits

`Account.tryEnter` was meant for this, and does not do. It knows no paths, an overlapping call does not pass it, and a step that waits there has begun, which holds up the session's events and its close. So `Account.withinLimits` cuts the batch just before the step begins, and a delayed session is idle.

A call under two limits that went to the back of one queue after waiting in the other would go to and fro for ever. So it pays at each as it passes.

A ping, a close and the release of a lock must not wait, but calls keep their order. Three ways were weighed for one that comes behind delayed calls:

| option | fault |
|---|---|
| Let it overtake. | Clients that match replies by order [lose their sessions](../clients/answers-in-the-order-of-asking.md), and a write might commit after its lock was released. |
| Let the calls ahead go on credit. | A ping behind each batch would undo the limit. |
| **It keeps its turn. Only a close has the calls ahead of it fail.** | Chosen. Nothing follows a close, so no write takes effect after one that was lost. |

For the release of a lock that choice [was wrong, and has been replaced](../../experiments/breaking-the-operators-tools.md#a-lock-that-could-not-be-released).

## Sharing a rate among servers

| option | fault |
|---|---|
| An even part for each server. | One flooder gets a quarter of its limit on four servers. Not built. |
| Tokens taken from a counter in the store. | A commit on the request's path, and a hot key. Not built. |
| **Each server tells its use ten times a second, and takes the level that it would get if it wanted more.** | Chosen. A server that is held back uses all its share, so use alone shows demand. |

These are replies in the first second of a flood under a limit of 500 on three servers, in virtual time. Every later second was within 2% for all three versions.

| version | the lowest of three spreads of sessions | the other two |
|---|---|---|
| A share may be thrice the latest use, and servers tell an average over 0.2 s. | 483 | 593, 572 |
| Also, a bucket saves by its share and not by the whole rate. | 475 | 594, 569 |
| Also twice in place of thrice, and they tell the latest use if that is higher. | 462 | 532, 524 |

We first blamed the buckets' savings for the excess, which was wrong at three servers, though it would be so at twenty. It came from servers that grew before they had heard of each other.

## Counting sessions

Servers could tell each other how many they hold. But clients that come together would pass the bound on every server, and one that drops its connections could open more and then resume them all.
So each session has a seat in the store. Seats are freed only when one is needed, by looking which sessions have ended, so expiry knows nothing of them.

## Cost

`CostTest` counts the same trips, tasks, timers and bytes for a set under a hundred limits as under none.

We profiled a small form of the main job on two servers and six shared cores, with a hundred limits of three rates each, two of which count every request:

    bin/measure signalbox --servers 2 --set server.loops=2 --tenants 100 --ledger --rates 5000 \
      --fleet '--sessions 3000 --nodes 100000 --locks 1000 --services 1500 --seconds 40'

Limits had 206 of the servers' 11,427 samples, or 1.8%. Of those, 48 were the exchange and the meters, which do not grow with the load. Half were in `Tariff`, which hashed each path as far as the longest limit.
It now hashes a path only if that has a slash where some limit's ends. The gain of that was not measured, and nor was the job at its full size.

## Left open

- Logins and lists of watches are never delayed, and events are not counted as bytes.
- Shares are even among servers, and not among sessions. A session alone on its server gets more of a contended limit than one of many.
