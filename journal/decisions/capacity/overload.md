# Keeping the peak rate under overload

2027-01-04 · replaced by [account-once.md](account-once.md)

## Problem

[The goal](../architecture/goals.md) was that at twice its capacity the service keeps 90% of its peak, in bounded memory, and expires
nobody. On separate machines, a peak of 175,000 writes a second fell to 124,000 when 350,000 were offered. Nobody
expired. The store's answers had grown from 2.4 to 7.6 kB for each write, and conflicts from 1% to 6%. Counting the
bytes by kind of key showed that the growth was in [set records](../requests/hot-keys.md):

| writes offered a second | 60,000 | 150,000 | 230,000 |
|---|---|---|---|
| bytes of set records read for each write | 163 | 615 | 2,433 |

A set counts the other sets of its node between its read and its commit. That is rate times latency, for each set of a
hot node, and reading them adds to the latency. Conflicts grow with the same stretch of time. So the cure is to keep the
stretch short, and to let the excess wait where it costs nothing, before it has a read version.

## Options

Each event loop already had a bound of 512 writes under way. That was right for sixteen loops, but the more loops there
are, the more it lets into the store.

| option | verdict |
|---|---|
| Make the bound a smaller constant. | It would be wrong for some other number of loops. |
| Put a hash in each set record, in place of the path. | It saves a third of the bytes, but a collision would be a wrong version. |
| **End the scan at the commit.** | It had run on to the present. |
| **Narrow the bound while most writes take over 100 ms** (`ConcurrencyLimiter`). | It moves between 64 and 512. |

That threshold was 50 ms at first, which a healthy store on crowded machines needs at 140,000 writes a second. Of
160,000 offered it acknowledged 141,000 with that threshold, and 159,000 with 200 ms. Its peak of 183,000 came at 98 ms,
and with 200 ms it kept 85% of that under overload. So we took 100.

## Choice

With the last two options, one run kept 91% of its peak at twice the peak, and [a later one](../architecture/goals.md) 94%. Heartbeats
and cleanup wait at none of these bounds: heartbeats are committed directly, and cleanup has a thread of its own.

Memory needed a bound too. A connection could have 2,048 requests or 2 MB waiting, which for 15,000 connections is no
bound at all. Past 16 MB in one loop, a connection's next request is now decoded only when it has none waiting
(`ConnectionRegistry`). That is also fair, since each session gets one step at a time, however much it has sent.

## Wrong guesses

- We suspected that the growing answers were listings of long lock queues.
- The first `ConcurrencyLimiter` also narrowed after an outage, just when there is a backlog to clear. An existing test caught that.
  A write that took over half a second now counts for nothing.
- **The bound on memory let a dead client keep its lock.** A connection that was not being read was presumed alive, so
  the lock lasted as long as the backlog: 18 s with a timeout of 6, in [a chaos run under
  load](../../experiments/checking-the-promises.md#what-it-found-a-dead-clients-backlog-kept-its-lock). Connections are now [always
  read](a-dead-clients-backlog.md).
