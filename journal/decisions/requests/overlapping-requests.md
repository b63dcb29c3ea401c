# A session's requests overlap

2027-01-05 · current

## Problem

A session served one step at a time. In `fleet`, one write in nine arrives while its session is still busy, and then waits for the
request ahead of it. That is far more than one in a hundred, so it sets the p99. All figures here are measured, and but for the last
table they are [in virtual time](two-trips.md).

## Options

| `fleet` | write p99, ms | read p99, ms |
|---|---|---|
| one step at a time | 21.5 | 14.3 |
| anything may start behind a read | 21.4 | 14.0 |
| and a write is decided behind a write, and sent after its outcome | 19.2 | 13.6 |
| **and it is sent at once, as a dependent commit** | **18.3** | 13.7 |

We first let batches of up to eight calls overlap (`cd5d29a`). That broke up the batches of clients that keep a few requests in flight.

| what may overlap | `fleet` write p99, ms | `hot-keys`: transactions for a write |
|---|---|---|
| nothing, in the first round | 29.3 | 0.04 |
| batches of up to eight calls | 18.3 | 0.75 |
| **only single calls** (`e56cac9`) | 18.3 | 0.04 |

## Choice

A single call may start behind another single call (`RequestPipeline`). Each rule below closes a trap, and has a planted defect.

- A write behind a write commits only if the attempt that it follows does. It has not seen that write, but its read version is older, so
  an ordinary conflict catches any dependence. It gets one attempt, and otherwise takes its turn like any other write.
- That later attempt must look for its receipt, since the first one's outcome may have been unknown. A session has two receipts, by the
  parity of the batch's number, so that neither write hides the other's or conflicts with it.
- A write behind a read is sent only when the read has been answered. The design had it leave as soon as the read's version was fixed, and
  hang up if that version then died. A read now gets its version with its rows, so to wait costs almost nothing, and needs no hanging up.
- A read behind a read may get the lower version. It then reads again at the first one's.
- While a later step is under way, events go out only through the zxid that is being answered. Two writes can share a version, with an
  event between their zxids or after both.
- A batch can be cut short, and the write behind it would then overtake the calls that were left over. A single call cannot be cut.

## The storm's groups overlap too

The owner of a [sequential storm](sequential-storm.md) decided its next group while the last one committed, but could send it only
afterwards. Conflicts can say "not if", and never "only if". A dependent commit says just that, so the next group now leaves as soon as it
is decided (`479a596`).

| thousands of sequential creates a second | store times 3.5, 4 and 7.3 ms | 1, 1 and 12 ms |
|---|---|---|
| the first round | 105 | |
| no group is decided ahead | 129 | 107 |
| it is decided ahead, and sent after the last one's outcome | 127 | 89 |
| **it is sent as a dependent commit** | **145** | **120** |

We built this because the storm had become slower on real processes. These are three alternated runs on a quiet 32-core machine, with an
early state of the second store, and **before** this change. The host held up the first run of the old code and the last of the new.

| thousands a second | `c05ab9a` | two trips, on the second store |
|---|---|---|
| `storm` | 56 / 83 / 79 | **64 / 66 / 56** |
| `hot-keys` | 240 / 357 / 383 | 376 / 360 / 361 |
| `pipeline` | 181 / 239 / 231 | 225 / 219 / 235 |

Whether the change wins that back on real processes was not measured when this was written.

## Wrong guesses

**That more overlap is always better.** In virtual time, overlapping batches made `hot-keys` faster, 119,000 sets a second against 92,000,
because processors cost nothing there. Only the count of transactions showed what it would have done to a real machine. The narrower
rule also removed the code that cancelled a step.

**That overlapping behind reads would give half of the gain.** Once a read takes one trip, it gives nearly none.
