# Losing a rack

2027-01-04 · current

## Problem

When a rack is lost, 3,000 sessions of 20 ephemerals each fall due in the same instant. [The goals](../architecture/goals.md) were that
all are gone 3 s after the timeout, and that other clients (*bystanders*) keep a p99 under 100 ms. The
[baseline](../../measurements/baseline.md) met the deadline, at timeout + 2.6 s, but bystanders' p99 was 259 to 598 ms. One session with
100,000 ephemerals took until timeout + 3.3 to 3.7 s.

Safety was there from the start: see [time and expiry](time-and-expiry.md). Each step of cleanup is at most 2,000 nodes
and about 1 MB, and decides afresh, so a paused cleaner does no harm (`SessionLifeTest`).

## Options

The question was how many sessions a server should clean up at once.

| at once | result |
|---|---|
| 256 | Four servers put 20,000 deletes into the store's queues together, and everyone's writes waited behind those. |
| 24 | That meets the deadline, which is more than a second away. But it would break the promise of 5 s if all clients died and one server was left. |
| **24, or 512 for sessions that are a second overdue** | With watchers' events also [logged once](../watches/herd.md) for each transaction, bystanders saw 96 ms in one run (`cd277fa`), and 90 to 137 in three (`658ed9a`). |

## Choice

We took the last. For the huge session, each step had been decided twice, once blindly to find out what to read, and now
it only asks. At first its steps still followed one another. `EphemeralDeleter` now has four under way, which is safe because an
ended session gets no new ephemerals. [Feeds](../watches/feeds.md) also took the events out of the queue in which [a herd's
reads](../watches/herd.md) wait.

| three runs each, ms | last event, after the timeout | the huge session's | bystanders' p99 |
|---|---|---|---|
| `578e80a`, before those last two changes, which **missed** three goals | 2,966 to 3,015 | 3,277 to 3,686 | 136 to 230 |
| `f5daf1a`, which met them | 2,359 to 2,654 | 2,540 to 2,687 | 71 to 97 (ZooKeeper 1,163 to 1,352) |

With a server killed as the rack fell due, all was gone by timeout + 3.2 s, within the promised 5.

## Wrong guesses

We had chosen 256 to hide round trips, which did not need hiding. And bystanders' p99 had mostly measured [the
generator](../watches/herd.md#wrong-guesses): 207 to 287 ms became 46 to 94 when they got a thread of their own there.

This workload was also not the hardest case. After the round, an independent check gave each dead session 1,000
watches, and [cleanup broke its promise](../architecture/goals.md#the-second-round-from-2027-01-05).
