# Polling the log while watches are redirected

2027-01-08 · replaced in part by [A long list of watches in eleven trips](a-long-list-in-eleven-trips.md)

## Problem

We were told that a reconnect with 10,000 watches took 3.6 times ZooKeeper's time, and the goal was to be no slower. Each subscription names a feed, so a session [wrote 10,000 keys](many-watches.md) before it was served. It also read them in eleven trips, and looked each listed watch up seven times or more.

## Options

| Option | Verdict |
|---|---|
| A subscription names only its session, and a writer reads that session's feed | Not built. Each watched write would take one more trip. |
| The new server tails the old feed too | Not built. After moves that were cut short there may be any number of those, each with its own watermark. |
| **Write in the background, and meanwhile poll the session's own log** | Chosen. That log has every change that goes to a numbered feed. |

## Choice

A session whose subscriptions fit in one commit waits for it, as before. Any other is served at once. Until its last piece has committed, whatever waits for the watermark also waits until `Redirection` has read the log as far, so the one rule of order is unchanged.
An idle session looks every 20 ms. The writes begin after 200 ms and go a piece at a time, so that they do not slow the reads of others who are reconnecting. They depend on the session's state but not on its receipts, so its own writes cannot starve them.
A `close` and the collection of garbage wait for the end.

Two smaller changes went with it. A listed watch is looked up once. A long piece that only confirms what was expected waits for no newer version.

## Numbers

Each system had six cores of a crowded machine for three servers, any store nodes and the load, and they took turns. Each figure is one run's median, in ms. "Now" includes the round's other changes to the servers and the store.

| | ZooKeeper | 0.3 | Now |
|---|---|---|---|
| `catch-up --sessions 6`: caught up | 35, 35, 36 | 216, 326 | 123, 96 |
| `herd --sessions 8000`: the last event | 209, 182, 214 | 168, 171 | 96, 114, 97 |

So a reconnect takes under half the time that it did, and **the goal is missed**: that is still three times ZooKeeper's. The herd is told in about half ZooKeeper's time.

## A wrong guess

That the eleven pages of subscriptions were the next thing, being half of the trips. [Reading five at a time](polling-while-redirecting.patch) gave 112 ms in one run, which is no gain that this machine can show, so we left it out. The herd's last figure is from that run.

## What is left

A profile before the two smaller changes had 17 ms of a loop's time for each such reconnect: 4.5 to enter the subscriptions in two hash tables, 4.8 to find them again, and the rest in decoding and checking paths.
ZooKeeper needs one pass over memory that it already has. We must read the list from the store as well as from the client, in about twenty trips in a row.
The next step would be to arm the listed watches without reading the subscriptions first, which needs one row that vouches for them all.
