# Overload

**The goal.** At twice its capacity: 90% of the peak, bounded memory, and nobody expired.

**The problem.** On separate machines a peak of 175,000 writes a second fell to 124,000 when 350,000 were
offered. Nobody expired. The store's answers had grown from 2.4 to 7.6 kB a write, and conflicts from 1% to 6%.

We suspected listings of long lock queues. Counting the bytes by key space showed [tallies](hot-keys.md):

| offered | 60,000 | 150,000 | 230,000 |
|---|---|---|---|
| bytes of tallies read, a write | 163 | 615 | 2,433 |

A set counts the other sets of its node between its read and its commit. That is rate times latency, for
each set of a hot node, and reading them adds to the latency. Conflicts grow with the same stretch. So the
cure is to keep the stretch short, and let the excess wait where it costs nothing, before it has a version.

There was a bound already, of 512 pieces of work for each loop. It was right for sixteen loops, but the
more loops there are, the more it lets into the store.

| option | |
|---|---|
| A smaller constant. | Wrong for some other number of loops. |
| A hash in each tally, in place of the path. | A third fewer bytes, and a collision would be a wrong version. |
| **End the scan at the commit.** | It had run on to the present. |
| **Narrow the bound while most work takes over 100 ms** (`Window`). | Between 64 and 512. |

The first `Window` also narrowed after an outage, just when there is a backlog to clear. An existing test
caught that. Work that took over half a second now counts for nothing.

The target was 50 ms at first, which a healthy store on crowded machines needs at 140,000 writes a second. Of
160,000 offered it acknowledged 141,000 with that target, and 159,000 with 200 ms. Its peak of 183,000 came at
98 ms, and with 200 ms it kept 85% of that under overload. Hence 100.

**Memory.** A connection could have 2,048 calls or 2 MB waiting, which for 15,000 connections is no bound
at all. Past 16 MB in one loop, a connection's next call is now decoded only when it has none waiting (`Clientele`).
That is also fair: each session gets one step at a time, however much it has sent. At first it let
[a dead client keep its lock](checking-the-promises.md#what-it-found-a-dead-clients-backlog-kept-its-lock).

That bound brought a bug with it. A connection that is not being read was presumed alive, so a dead client's lock
lasted as long as its backlog: 18 s with a timeout of 6, in a chaos run under load. Connections are now
[always read](a-dead-clients-backlog.md).

**Heartbeats and cleanup** wait at none of these gates. Heartbeats are committed directly, and cleanup has a
loop of its own.

With both changes, one run kept 91% of its peak at twice the peak, and [a later one](../docs/separate-machines.md) 94%.
