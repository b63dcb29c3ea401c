# The herd

2027-01-04 · current

## Problem

In the herd, 20,000 sessions watch one directory, and each lists it again when it changes. In the
[baseline](../../measurements/baseline.md) a change appended to each watcher's log and wrote each one's signal key, which is 40,000 keys in
the writer's transaction. The last event took 138 ms, to ZooKeeper's 93. The p99 of *bystanders*, the clients that had
no part in it, was 94 ms against [a goal](../architecture/goals.md) of 50.

## Options

[The starting design](../architecture/starting-design.md) had one shared entry for such a change, and three more mechanisms around it.
We built only the first.

| option | verdict |
|---|---|
| **One entry in a shared feed, for all watchers** | We built it. |
| A mark on the path that says "crowded", and lapses | It is not needed. A session's log includes the history of everything that it subscribes to, so the shared feed is right for *any* change, and nobody need be told which way a writer chose. That removed the mark, its lapse, and two of the design's traps. |
| A cache of the crowded node in each server | It would need every change, ACLs and counters too, in the shared feed. Readers in the same turn of an event loop share a read, so a directory is read and its reply built once for each batch. |
| Several stripes of the shared feed | Not yet. The feed is one group of keys, and each loop has one read of it under way at a time. It did not show in any profile at the rates reached so far. |

## Choice

A writer reads at most nine subscribers. If there are more than eight, it appends one entry to the shared feed, which
every event loop reads, and one to the watch's own history, from which a reconnecting session catches up. So a crowded
setData is **7 mutations for ten watchers or a thousand**, and was 8 when this was first built (`HighFanOutWatchTest`).
Setting the watch again writes none, for [any watch](watches.md). This also ends starvation by subscribers who come and
go: after two conflicts a writer uses the shared feed, and depends on no subscriber at all.

After that the herd's cost was no longer the write. It was 20,000 sessions each reading their own log and being sent a
frame, twice, with bystanders queued behind all of it. So reads that an event causes, and reads that only set a watch
again, got a queue of their own that admits 192 at a time for each loop. No other size was tried. Later, with
[feeds](feeds.md), an event needed no read, so a loop told all its watchers in one turn and bystanders waited for that.
It now tells 64 at a time.

| three runs each, ms (ZooKeeper) | last event | last listing | bystanders' p99 |
|---|---|---|---|
| one entry (`bed338f`) | 70 to 73 | 131 to 146 | 74 to 85 |
| the separate queue (`578e80a`) | 72 to 73 (91 to 97) | 113 to 125 (219 to 237) | **50.4 to 67** (135 to 155), which missed the goal of 50 |
| feeds, and the benchmark mended (`f5daf1a`) | 67 to 75 (85 to 94) | 108 to 126 (230 to 250) | 29 to 36 (117 to 138) |

The last row meets the goals.

## Wrong guesses

**That the bystanders' delay was the service's.** Most of it was the benchmark's, because they shared the generator's
threads with the herd. In single runs on a busy machine, a thread of their own took their p99 from 78 ms to 31 and 39,
with no change to the service. They now have one, against ZooKeeper too.

**That the shared feed could be trimmed by age alone.** The simulator found a session that stayed alive for longer than
that without ever catching up. Trimming now waits for the slowest session, for five minutes at most.
