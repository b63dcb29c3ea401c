# Catching up 10,000 watches

2027-01-05 · replaced in part by [Polling the log while watches are redirected](polling-while-redirecting.md)

## Problem

We were told that clients with 10,000 watches each, away for a second, took 1,160 ms to catch up, where ZooKeeper took 123. By reading,
a [reconnect](catching-up.md) did this for each watch: it read the subscription, wrote it again under two keys, scanned the watch's history, and
read the node. All of that came a page after another, in some 45 trips to the store.

## Options

We added `bench catch-up`, in which 16 such sessions move at once and miss 100 changes each. These are single runs
[in virtual time](../requests/two-trips.md), and the counts include the bystanders' work.

| code | median, ms | scans for a session | mutations for a session | bystanders' write p99, ms |
|---|---|---|---|---|
| the first round | 326 | 22,700 | 21,600 | 26.8 |
| **now** (`5bc7f21`) | **91** | **1,300** | **11,300** | 17.3 |

We did not run it against ZooKeeper, or on a quiet machine. So the goal of twice ZooKeeper's time is not shown to be met.
[It was measured later](../../measurements/cpu-of-a-write.md#the-last-run), and missed.

Two ideas were dropped on paper. A session with many watches could subscribe through the shared feed, and would then write nothing on a reconnect. But
every server would hear of every change that it watches. And the nodes could be read first, to tell which histories are worth a look. That still costs a
scan for each watch, and brings each node's data with it.

## Choice

- **One key for each watch.** Only the key under the watch names a feed, so only that is written (`Resubscription`). Each page is written while the next is
  read. These writes need no receipt, since to repeat one does no harm.
- **The shared feed in place of the histories.** It holds the same changes. A session with over 500 watches reads it, and goes over to the histories only if it
  proves longer than two rows for each watch.
- **No look at a node whose log is complete.** A subscription now records when it began. If that was before the client's last zxid, and nothing that the client
  lacks has been trimmed, the logs say exactly what it missed. A list of up to 500 watches is still compared with its nodes, since that costs no further trip.

That last rule has one visible effect. ZooKeeper sends no event for the deletion of a node that the watcher may not read, but does send one if the watcher then
reconnects. With a long list, Signalbox may not send that second one.

## What is left, counted

We later moved one session alone, in virtual time without jitter, and lengthened each kind of trip in turn to see how many of them lie in a row.
With 10,000 watches there are 20: thirteen reads, five reads at a fresh version, and two commits. With 100 watches there are 12. The session commits one key for each watch, which is 450 kB in all.

Only the pages of subscriptions could be fewer, and [longer pages were no quicker](../../measurements/cpu-of-a-write.md#catching-up-10000-watches) on one machine, where the time goes into those writes. So we changed nothing.
To be spared the writes, the new server would have to tail the session's old feed until they were done. We did not build that.

## Wrong guesses

None yet, since little was measured. What remains is ten trips to read the subscriptions, and 10,000 writes.
