# Small transactions and periodic jobs

2027-01-10 · current

## Problem

A review of the design counted private retry loops in some twenty classes of the server, and 13 `shrink()` methods that only throw. It expected one `transact(read, decide)` and one list of periodic jobs to save 600 lines.

## What we found

Hardly any of those classes retries by itself. They were of three kinds.

| Kind | What it repeated | Now |
|---|---|---|
| A small `UnitOfWork`, which `TransactionRunner` already retries | A class with five methods, one of which only threw | Five use `UnitOfWork.transact`. `shrink` has a default, for the others. |
| A job that reads, and writes once, since its next look mends any failure | A flag for the read under way, a time for the next, and three lines for each commit | Seven use `Poll`, and twelve commits use `StoreContext.commitOnce`. |
| A caller of those jobs | Half were called by `Timekeeper`, each with its own arguments, and half by a lambda in `Server`. | `Server` has one list of `PeriodicJob`s. |

That saves about 100 lines, and not 600.

## What we left

| Option | Why not |
|---|---|
| Retry the jobs' commits too. | A job's write is true only as of its read, and most are blind. A retry would pile stale notes up in an outage, where the next look writes a true one. |
| Give each entry of the list its interval. | Most are also due at some event, such as a change of members or a new order. The list would need a predicate for each, which is the job's own first line. |
| Put `StoreAlarm` on the list. | It probes four times a second, and must do so before the first tick. |
| Convert `FeedTrimming`, `MarkWriter`, `Seats` and the others. | Each uses one more method of `UnitOfWork`, so `transact` would grow an argument for each. |
| Share the loop of the tools, in `TransferAccess`. | It gives up after a time and tells a person why, and the tools may not use the core. |

The monitor of transfers now runs after the expirer within a tick, and not before it. Both only begin reads there.

## Two bugs that the new order showed

That change moved every random delay in the scenarios, and two tests then failed for reasons of their own. Each now has a test that does not rest on chance.

- A draining server left the roster by one commit and the membership by its next tick. If the tick came first, the others reported it as missing for up to a second. Those ticks now take it off the roster too.
- `evict` could get a lock's children before their parent, and then threw at the parent that it had yet to load.
