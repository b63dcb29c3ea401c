# A long list of watches in eleven trips

2027-01-08 · current

## Problem

A reconnect with 10,000 watches took 57 to 61 ms, and ZooKeeper's 37. The goal is to be no slower. We noted the time at each step of `bench catch-up --warmup-rounds 2 --rounds 4`, on a fresh cluster of three store nodes and four servers on 32 cores.
These are the medians of the quietest run of each side, in ms.

| Step | Before | Now |
|---|---|---|
| The handshake, with its commit | 7 | 6 |
| Reading the subscriptions, and entering them in two tables | 29 | 22 |
| Reading the log | 3 | 6 |
| The three pieces of the list | 8, 8, 6 | 7, 4, 3 |
| All that the client waits | 66 | 54 |

## Choice

- **After the first page, a loop's reconnecting sessions share ten pages a trip** (`Resubscription`). So a crowd still gets one page each, and holds the loop up no longer than before.
  A session falls back to single pages if its paths are long, or if a read fails. Otherwise a slow store with short answers would never finish ten at one version.
- **A later piece asks the store nothing, if the logs had been read before an earlier piece found them whole** (`Examination`). It asked only whether they had been trimmed, which no longer matters then.
  A short piece, a persistent watch, and a watch that is older than its log are examined as before.

| 20,000 watches in seven pieces, in virtual time (`LongListTest`) | Trips in a row |
|---|---|
| Before | 34 |
| The longer pages alone | 17 |
| Both | 11 |

| In turns, median ms | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 62 | 66 | 74 | |
| Now | 54 | 47 | 61 | 77 |
| Five servers of ZooKeeper 3.9 | | | | 44 |

The host took much from every run after the first three, in the order of running. **The goal is still missed.**

The stock Java client reconnected five times each with 700, 3,000, 10,000 and 50,000 watches, and with 6,000 paths of 1,500 characters. It had every event, in order, before its first reply. We did not compare its times.

## Options not taken

To arm the listed watches without reading the subscriptions would save most of the 22 ms. But the end of a list is found by which subscriptions are still unnamed, and a fault there puts events out of order. We did not begin that just before a release.

## A wrong guess, and what is left

That the trips were most of the time. Eight fewer of them saved about 7 ms. The rest is about 3 µs for each watch, in a few passes that miss the processor's caches, through code that is still being compiled: a cluster's first round takes over 200 ms.
