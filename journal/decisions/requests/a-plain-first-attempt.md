# A write's first attempt is plain

2027-01-08 · current, but [a lock's delete](one-read-for-a-turn.md) and [a storm's groups](keeping-an-owner-busy.md) have changed

## Problem

On the main job, routing, deciding and resolving took 28 to 34 µs and 11 kB of a server for each write, and no method had even 1% of the profile. Every write carried the whole policy for
failures in three objects, each of which could halve it. And a transaction made twenty collections, for 2.3 writes on average, since conditional sets and sequential creates each had their own.

## What was built

1. **A batch is planned once** (`Plan`), and is then one object until something goes wrong. A queue gets `Setbacks` at its first failure, an execution gets a `History`, and a batch that leaves its loop gets a `Detour`.
   We had meant those to be one object. But they lie on up to three loops of two servers, and if an owner sent each failure back, one conflict would bounce a thousand batches. So there is one rule for halving a batch, and one for a group.
2. **A transaction keeps what it knows of a path in one entry**, with bits for what it has looked at and which watches it has fired. Entries and readings lie in a list that is indexed only past twelve (`Chain`). The undo log exists only during a multi.
3. **Nothing is copied that need not be.** A node's data stay in their row, its keys are derived from the one that was read, and a reply is written and completed in place.
4. **Persistent watches are looked up in one pass over the path**, without a string for each ancestor.

These are the bounds of `CostTest`, in kB for the whole server. The rows between our own had others' work on reads and sessions.

| | A set alone | A set in a crowd | A lock cycle in a crowd |
|---|---|---|---|
| Before | 16.3 | 9.0 | 43.5 |
| Steps 1 to 3, but for the events. The lock's listing had become cheaper too. | 10.7 | 6.0 | 26.0 |
| The events as bits of the entries | 9.1 | 5.4 | 21.6 |
| With the flat sessions | 7.9 | 4.4 | 18.6 |
| Keys derived from the first, and counts kept by entry | 7.9 | 4.3 | 18.4 |

We had aimed at a quarter of this path's share, and reached about a half. A quarter of what is left is keys and ranges. A contract whose transaction is one flat array would save about 450 bytes of a set, by counting, and was not built.

## Why writes are tried again

We counted in virtual time, where the busiest lock is wanted about as often as it can serve. Each column is one run, of about 120,000 writes.

    bin/signalbox bench fleet --simulate 2,2.5,4 --seed 1 --sessions 16000 --nodes 400000 --rate 40000 --seconds 3 --warmup-seconds 3

| | `cb78f24f` | Now |
|---|---|---|
| Conflicts | 212 | 262 |
| Marks written | 54 | 6 |
| Batches that read a mark and were sent on | 350 | 47 |
| Batches forwarded | 1,446 | 425 |
| Write p99 and p99.9, ms | 11.1, 17.2 | 10.8, 15.8 |
| Wait for a lock, p90 and p99, ms | 16.1, 40 | 15.7, 332 |

The last figure is the queue of that one lock, and is chance. With three more seeds and 100,000 nodes it was 151, 122 and 71 ms before, and 208, 81 and 46 now. The write p99 was 11.1 to 11.2 before, and 10.9 now.

Two writes in a thousand conflict: 1.2% of locks' creates, with each other; 0.8% of locks' deletes; and 0.2% of conditional sets. Plain sets, multis and registrations never did. So:

- **Conditional sets share their turn's transaction,** until one fails at that node (`RacedNodes`). A busy counter would otherwise abort a transaction of every loop at each step. A lock's delete no longer does, but for other deletes of that lock. It races with the next waiter's watch, and among eight writes its conflicts would delay half a percent of all.
- **A sequential create marks its parent only at its second conflict in a row,** and the mark is renewed only while creates meet at the owner. Before, any use renewed it. So each lock that two contenders had ever met at stayed marked, and every loop had to learn that.

## A storm

An owner now has three groups under way in place of two, and begins the next as soon as 64 creates wait. [The patch](a-plain-first-attempt.patch), to `693566ce`, has switches for that and for the owner's loop.
In virtual time, with 2,000 sessions and `--simulate 3.5,4,7.3`, one run each:

| Groups under way | 2 | 3 | 6 |
|---|---|---|---|
| Creates a second | 65,000 | 67,400 | 67,900 |
| p99, ms | 23.8 | 22.3 | 21.6 |

We took three, since FoundationDB commits them one after another, and would carry less in smaller groups.

**Owners keep their own threads.** On six cores of a crowded machine, with two servers and one store node, a storm made 27,900, 33,500 and 32,400 creates a second with them, and 31,900, 32,200 and 27,300 on the serving loops. That shows
nothing, since all six cores were full. But there the owner took 8.4 µs for a create, and the serving loops 26 µs for a write. At the aim of 94,000 creates a second that is 79% of a core, and 31% for each of 16 loops. One thread cannot be both.
An owner's thread with nothing to own took under 0.5% of a core. The two were not timed on a whole quiet machine.

## Less for the store to do

Of the built-in store's 107 µs for a write, checking conflicts took 3.4 and serving reads and feeds 1.2, besides their share of the codec. Applying took 18. So only mutations are worth much.

| Idea | Verdict |
|---|---|
| Write no signal key to a store that pushes every entry (`Store.needsSignals`). | **Built.** It saves one mutation for each feed that a transaction tells. The conformance suite holds a store to its word. |
| A flag in the node says whether it has subscribers. | The first trip could not know it, so every write to a watched node would take a third. That is far more than one in a hundred. |
| Keep subscribers in the node's group, so that one scan gets both. | Conflicts go by group, so sets of one node would abort each other again. Subscriptions of 0.3 would have to be looked for as well. |
| One conflict key for new persistent watches, quotas and backups. | It saves four footprints of a transaction, or about 0.3 µs of a write. Any client could then abort everybody's writes by changing a quota. |
| Depend on a session's group, in place of its state and its receipt. | It saves one footprint, and a pipelined write could not use it. |

## Wrong guesses

- We expected conflicts to make the main job's p99. Forwarding and redirecting were eight times as frequent.
- Completing a reply in place looked harmless. But a pending czxid is what says that a set was not counted, and we filled it in first. A multi that replaced an ephemeral and then set it got a version that was too high, if another set of the old node had overtaken it.
  No test or seed noticed, until a stricter lookup threw. `ContentionTest.aSetOfANodeThatItsMultiHasReplacedCountsNoSetOfTheOldOne` now does.
- We first told that creates meet by whether the parent had changed since the session's watermark. On a store that is polled, an idle loop's watermark lags, so marks never lapsed there.
