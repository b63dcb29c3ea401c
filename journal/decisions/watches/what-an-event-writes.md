# What an event writes

2027-01-10 · current

## Problem

In the main job, sessions' logs and servers' feeds each took 0.59 of a write's 5.6 mutations. We meant to store an event's body once. [The census](subscribers-beside-their-node.md), in virtual time and with 8,000 sessions, shows what there is to gain.

| For a write | Mutations | Bytes, of 684 |
|---|---|---|
| Entries of sessions' logs | 0.33 | 22.5 |
| Entries of feeds | 0.33 | 20.9 |
| The shared feed and the histories | 0.015 | 0.9 |
| Events that a round of garbage saves, in a run of 84 s with 2,000 sessions | 0.14 | 8.6 |

**A body is only a type and a path,** which is half of an entry of 66 bytes. What costs is the entry: [a run of its own](../../measurements/what-applying-costs.md), on each of three nodes.

## What the promises need

- *Resumable*, and the persistent watches' "at least once", need the change in a place that the session's next server finds, and for minutes. That is its log, which it must keep.
- *Event-first* and *ordered* need it in a log that its present server tails, by the same commit. That is the feed.

Neither needs a feed to have a change twice. The server hands an entry to all its sessions that listen for that watch, whoever it was written for.

## Options

| Option | Gain for a write | Verdict |
|---|---|---|
| **One entry for each feed, and not for each subscriber** | 0.33 → 0.27 entries with four servers, and more with fewer | Chosen. The copies had the same key, so the store's contents are the same, and it needs no format. |
| The log's entry only points into the feed | 11 bytes, and no mutation | Feeds are trimmed after 10 s, and logs must last for minutes. |
| The feed's entry only points into the log | 9 bytes, and no mutation | Each event would wait for a read, as it did [before feeds](feeds.md). |
| The log's entry names its subscription by a number | About 9 bytes | Writers would read that number, and a subscription could not go before its last entry. |
| No log: a session's events are those of its feeds, kept for minutes | 0.33 mutations | A session would have no log of its own. When a server died, 15,000 sessions would each search all that it had been told. |
| A session's server writes its log, from the feed and in batches | Under 0.33 | It would be right only if a dead server's feed were kept and searched, as above. And a session has an event only every second or two, so few would share a batch. |
| A lower [bound for a crowd](crowd-bound.md) | Not counted | Every loop of every server reads the shared feed, so that cost grows with the cluster. |
| A shorter key for a feed's entry | 2 bytes | Not worth a second form. |

Only the first was built. The others' bytes are by arithmetic.

The saved events are a third copy, but a round writes all of a session's in one run. That is 0.02 runs for a write, so we left them.

## The wrong guess

That events were a matter of bytes. All their bodies together are 3% of what a write stores.
