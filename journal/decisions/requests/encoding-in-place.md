# Encoding in place, and what a transaction as bytes could save

2027-01-10 · current

## Problem

A write of the main job allocates 13 kB in the servers. The layout of keys, the store's client, and `write`, `txn` and `tree` take 27 µs for it. We were given the goals of 4 kB and half that CPU, and the idea of building queries and transactions straight as the bytes that are sent.
**Neither goal was met, and that idea cannot meet them.** Allocation fell by a seventh. The gain in CPU is too small for these runs to prove.

## How we measured

`fleet` ran at 8,000 writes a second, with 4,000 sessions and 100,000 nodes, on one store node and two servers of one loop each. One server had the old build and one the new, so both met the same host.
All shared four cores with other work, at a load of 35 to 200. After 100 s, async-profiler took 25 s of CPU and then 10 s of allocation.
The two servers' shares of the load differ a little, so *own* (the store's client, `schema`, `tree`, `txn`, `write`, `read` and `quota`) is also given as a part of the *rest* (sockets, Netty, sessions and watches).

So small a cluster sends 8 writes at a time where the full job sends some 75. Whatever is paid for each send or each tick therefore weighs about nine times too much here.

## What was built

No byte on the wire or in the store has changed. The gains are from the profiles' allocation sites, as the mean of three runs.

| Change | Bytes saved for a write | CPU |
|---|---|---|
| A transaction is encoded in its loop's `Scratch`, and copied out at its true size. So are a read's queries. Each had allocated a generous guess. | 300 | Not seen |
| Footprints go into an ordered hash table that is used again (`Footprints`). They were collected in a new array, and sorted. | 205 | With the row above and one `leastKey` for each mutation, encoding fell from 4.7 to 4.2 µs |
| Every message but a section is lent to its link. | 490 | Not seen |
| A `Range` makes its end only when it is asked for it. Most differ from their beginning in the last byte. | 390 | Not seen |
| The lists of lookups are made at their size, and a read's list of queries is taken over. | 290 | Not seen |
| A write judges its path in the bytes of its key, and makes no `Watch` that nobody has. | 110 | Not seen |
| A send chooses its replica without streams. | 150, and far less in the full job | 0.9 to 0.3 µs, likewise |
| A step's calls are in two kinds of list, not four, so the compiler can inline the walks over them. | 0 | Calls through an interface's table fell from 5.1% of the loops' time outside the kernel to 4.2%, together with the streams |

| Run | kB for a write, old and new | Own µs, old and new | Own as a part of the rest |
|---|---|---|---|
| 1 | 15.9, 13.7 | 44.7, 41.5 | 0.55, 0.53 |
| 2, with the servers exchanged | 15.3, 13.4 | 40.4, 39.9 | **0.52, 0.53** |
| 3 | 16.1, 13.4 | 42.9, 36.6 | 0.59, 0.50 |

A fourth run had only the first six changes, and its old build was a few commits older: 15.7 and 14.0 kB, and 50.0 and 44.7 µs. It was overloaded for six seconds.
No run gave a wrong answer. The third was overloaded for ten seconds after its CPU had been profiled, when the machine's load reached 200, and 5,697 requests were never sent. Two earlier runs of the old build alone were overloaded too, as they warmed up.

A thread that did nothing but encode transactions of sets took 1,627, 1,506 and 1,688 ns for a set before, and 1,436, 1,412 and 1,563 after. It allocated 741 and 559 bytes, and both builds gave the same bytes.

## The path not taken: a transaction as bytes

[A prototype](encoding-in-place.java) makes the very same bytes from what a server has once it has decided some sets, with no `Key`, `Mutation` or list, and one copy of the data. It is the best case, since it checks no limit, knows each key's shape, and can take nothing back.
A set here has three mutations and four conflicts. These are five turns in one process, at a load of 200.

| | ns for a set | Bytes |
|---|---|---|
| As objects, and then encoded | 2,937, 2,400, 1,741, 2,993, 2,227 | 1,318 |
| Straight as bytes | 1,712, 900, 1,181, 1,350, 949 | 448 |

That is about 1.2 µs for a set, and by inference 2 µs and 1.3 kB for a write of the main job, which costs a server 125 µs. The profile agrees: all that builds and encodes a transaction takes 7 µs, and over half of that hashes and copies what must be sent anyway.

For that, the contract would become a sink that each store implements. `TransactionBuilder` would have to reorder, merge and revise bytes, and every fake and checker would have to decode them. We did not build it.

## What is left

| Of the 13.5 kB that a write allocates here | kB |
|---|---|
| Data on their way: a request's and a reply's, a node's new value, the encoded calls, a section's frame, and the store's frames | 3.2 |
| Keys, ranges and scans | 1.5 |
| Lookups and pages | 0.9 |
| Decoded nodes | 0.7 |
| Some hundred other sites, of which none has 0.2 | 7 |

So the data alone nearly use up the goal of 4 kB. We considered these next, and built none. Their gains are **estimates** from the profile.

| | Bytes | µs | Against it |
|---|---|---|---|
| Encoded calls in pooled arrays, and sections lent to their links and made again for a second delivery | 1,300 | 0.3 | An array that is used again too early would commit wrong bytes. It has [since been built](the-ledger-of-a-write.md). |
| One lookup for a run of queries | 330 | 0.3 | Hedges, refusals and closed links each need the state of one query. |
| A cache in each loop of the subscriptions that were last used | 0 | 0.7 | To find a subscription takes 1.5 µs, the most of any one thing. Four of its seven cache misses would stay. |
| Lookups that name their version, and the path of the scan before, only once | 250 on the wire | 0.2 | It needs a format. Sections, which go to three nodes, are most of what is sent. |
| Sequential creates in the turn's shared transaction | | Up to a third fewer transactions | By arithmetic, 1% more of all writes would be tried again, which is the p99. |

What would pay is to do less: fewer scans, conflicts and mutations for a write. Each one goes through all of these layers, and through the store.

## Wrong guesses

- **A first profile said that to allocate a kilobyte costs 1.2 µs.** It had sampled CPU and allocation at once, and that was the sampler's own time. Take them in turn, or sample allocation seldom.
- We expected one layer to stand out. Of the 36 to 45 µs, no class has over 3.4, and few have over 1.5.
- We thought that the JVM might fetch new memory too late. With twice the distance and more lines (`-XX:AllocatePrefetchDistance=512`), one run showed no gain, though its two servers had very unequal loads.
