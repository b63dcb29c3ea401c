# Five additions to the store contract, without a branch in the layer

2027-01-05 · current

## Problem

At `c05ab9a` a write made three trips to the store in a row: a read, a commit, and a second read for the
session's events and for the version that an unconditional set had made. A fresh read made two, and a session's
second write could not leave before its first had ended. The study behind the second design put the third trip
at about 6 ms of a median write's 28 (a figure that I was given, from an emulation in virtual time). A store of
our own can push all of that with the outcome. But the contract offered only what FoundationDB has, so that one
layer could run on both, and it had no way to say that a store is full.

## Options

Only the last was built.

- **Let the layer ask what its store can do.** The request path would exist twice, and the simulator would
  test each half as often.
- **Give key watches data.** A watch says only that something changed. Events need every row, in order, and a
  word that there are no more up to some version, which is a scan's promise and not a watch's.
- **Add calls whose meaning is stated in terms of the old ones**, and derive them from the old ones wherever a
  store lacks them.

## Choice

| Addition | What it means | On FoundationDB |
|---|---|---|
| `tail` | A standing scan of a few logs, with a watermark. | A key watch, and one scan of each log for each poll. |
| `Mutation.Count`, `counted` | An add that learns what others counted since its read version. | An add, a stamped tally row, and a read after the commit. |
| `commitAfter` | Commit only if that earlier commit does. | Wait for the earlier outcome. |
| `readFresh` | A fresh version and a read at it. | Those two calls. |
| `FULL`, essential transactions | A full store refuses what grows. | Never said: FoundationDB throttles every writer instead. |

The derivations are the package `contract.derived`. They are the layer's old polling and tallies, moved below
the contract. They know nothing of FoundationDB, so the conformance suite and the history checker also run them
over the model store, in virtual time and under its faults.

Deriving must not add trips. So the adapter asks its tails for a version as soon as it knows one, and the poll
travels beside the read of a `readFresh`, or of the tallies. Up to three polls overlap.

I measured what deriving costs against `c05ab9a`. In virtual time, the real layer ran on two servers over the model
store, with trips of up to 2 ms each way and free CPU. Each client had one write in flight. These are the medians of three
seeds, which differed by 5% or less, from a script that was not kept.

| Writes a second (and reads of the store for each write) | `c05ab9a` | `fff2645`, derived calls | `fff2645`, native counts and fresh reads |
|---|---|---|---|
| 300 clients create and delete sequential nodes under one parent | 14,049 (0.98) | 14,256 (0.89) | 14,285 (0.89) |
| 300 clients set one node | 22,210 (3.41) | 27,024 (3.33) | 39,054 (1.28) |
| 20 clients each set a node of their own | 1,947 (2.67) | 2,222 (2.84) | 2,462 (1.80) |

On a real FoundationDB 7.3.79 (five processes, one copy, in memory) I ran `bench storm --sessions 1000` for 15 s against
two servers, five times for each design, and read the cluster's own counters. The new code was `71a7a1e` twice and `fff2645`
three times. No answer was wrong.

| For each write of the storm | `c05ab9a` | now |
|---|---|---|
| Read requests | 2.64 to 2.78 | 2.37 to 2.63 |
| Commits | 0.13 to 0.16 | 0.13 to 0.16 |
| Fresh versions | 0.025 to 0.041 | 0.009 to 0.024 |

The machine was overloaded, so the rates say little: 2,505 to 4,550 sequential creates a second before (median 3,761), and
2,230 to 5,824 after (median 2,829). The counts and the virtual time show no loss, and nor did
[a later comparison](../store/foundationdb.md#is-the-second-design-slower-here).

The suite grew to 85 tests. The history checker now makes all the new calls and holds each answer to a replay
of the commit order, and 19 more lying stores show that it notices when they are wrong.

## Wrong guesses

- The first polling tail ran one poll at a time, and only when the layer asked. Counting trips showed that a
  fresh read would then take three on FoundationDB where it had taken two, and a set four where it had taken three.
- Overlapping polls looked independent, since each reads at its own version. They are not: a later poll can pass
  a stretch that has just been trimmed, and an earlier one would then announce a watermark without those entries
  and without the trim's marker. So a later poll's first answer cancels the earlier ones.
- A transaction with only counts reads nothing, so once its counts are spelt out it is blind, and nothing checks
  the age of its read version. The adapter gives it one key to read, which nobody writes. Two of the new tests then
  met false conflicts on that key, after a clear across groups and with an overflowing table of conflicts. The
  contract allows those, so the tests were wrong.
