# The leader's threads

2027-01-10 · current

**The problem.** In a large cluster one thread of the leader read 32,000 polls a second, counted the replicas' sections, sent each entry to every node, and judged every write.
`bench leader`, with 64 clients and 24 nodes, showed it full at 250,000 writes a second on a crowded machine, even with [a budget of bundles](a-budget-of-bundles.md) and four front loops.
In a backlog it was worse. Nearly every message made it judge another 256 kB, so its own reports came late, and it handed over as one that is behind. Its successor then did the same.

The goal was a million writes a second with no thread over 60%. Nothing was to add a hand-over to a small cluster's commit, or to a lone client's.

## What each change gains

`bench leader --rate 250000 --front-loops 4`, three runs each, in turn. They had six shared cores of a machine at a load of 70 to 100, where a runnable thread got about two thirds of a core.
So a main thread at 0.6 to 0.7 was full, and a slower run makes fewer entries, which lowers its cores. Each row includes those above it.

| | Main, cores | Resolver | Each other front loop | Poll p50, ms | Sent to ordered, p99 in ms |
|---|---|---|---|---|---|
| Before | 0.57 to 0.69 | | 0.08 to 0.15 | 4.5 to 50 | 124 to 346 |
| Polls answered where they are read | 0.62 to 0.66 | | 0.11 to 0.14 | 0.9 to 1.3 | 158 to 217 |
| The resolver on its own loop | 0.33 to 0.42 | 0.27 to 0.30 | 0.10 to 0.14 | 0.9 to 1.6 | 19 to 89 |
| Eight times the buckets | 0.28 to 0.41 | 0.26 | 0.08 to 0.14 | 0.9 to 3.5 | 26 to 157 |

The buckets matter only at higher rates. One thread, with no sockets, judged the same bundles as at a million writes a second. These are µs of its own clock for a write, in three runs each:

| Age of the reads | 10 ms | 100 ms | 300 ms |
|---|---|---|---|
| Before | 1.06 to 1.11 | 2.05 to 2.06 | 4.19 to 4.35 |
| Eight times the buckets, in both tables | 0.92 to 0.97 | 1.29 to 1.36 | 2.07 to 2.19 |

**The goal was not shown.** Offered a million here, the leader ordered 285,000 to 411,000, and 171,000 to 268,000 without the buckets. It stayed the leader, its main thread used a quarter of a core, and a poll took under 1 ms.
But the resolver needs 0.95 of such a core even when reads are young, and did not get that. The backlog then made each verdict dearer. An earlier driver took half as long on a quieter host, so the goal may be near there.

## Polls

The answer is published once in each `OrderNode.advance`, and a front loop only puts the poll's number on it. It may be older than the main thread's state. That is safe because it is published *before* the node says `Synced`, counts itself for a commit or answers a survey.
So it covers all that the node has helped to commit, and every process that it has vouched for. An old term in it is a fact about the past, as in an answer that was slow on the wire.

We had planned to withdraw it at once when the node stops vouching. That is not needed. Until the next advance such a node is like one that has not yet heard of its successor, which [the incarnations](../../../store/builtin/src/main/java/io/signalbox/store/order/Incarnations.java) allow for.

With one front loop, the default, this saves only a task. `store.front-loops` stays a setting: a link cannot change its loop, so a higher default would give a lone client's commit a hand-over.

## The resolver's loop

Only a node without data has one, and only a batch of over 16 kB goes there. One batch is out at a time.

| What could pass a batch that is out | What happens |
|---|---|
| A new term | The batch is dropped when it comes back. Its clients learn from the term that it was never ordered. |
| The next term's first batch | It waits, since the loop belongs to the node and not to the term. |
| A layout, a forfeit or a sign | The view that calls for it waits until the batch is in the log. Skipping such views would starve them, since under load a batch is nearly always out. |
| `beginAfter` | It travels with the next batch, so only the loop that judges touches the tables. |

A resolver that hangs keeps the views out, and a leader without views already hands over after half a second. So that needed no rule of its own.

**A wrong guess:** that batches could keep their bound of 256 kB. With one out at a time the resolver rests for two wake-ups after each, and it used 0.42 of a core while 1.5 s of writes waited.
That bound was for the main thread's sake, so it is 2 MB on the other loop. Several batches at once would need rounds for entries that are not in the log yet, and we did not try that.

**On real processes,** three voters without data and six data nodes took `bench store --check-history` at saturation. The leader and a data node were killed and started again. The history kept every rule.

## What is left

- The rings hold half a second at a million writes a second. A longer stall then aborts what was under way.
- A hot key's counts are still summed round by round, which shorter chains cannot help.
- The main thread sends two messages to every node for each entry, and counts `Held`. Those were a fifth and a quarter of it at 180 entries a second, and the first grows with the entries.
