# Serving, apart from arriving and leaving

2027-01-10 · current

## Problem

One package, `session`, both served calls and saw to all that is rare: handshakes, heartbeats, drains, limits and closes. A review of the design found that most bugs which had come from fixes had come from there, and that any work on speed would have to share its files.

## What changed

| | 0.5 | now |
|---|---|---|
| Packages | `session`, with 42 classes | `serve` with 23, `lifecycle` with 24, `client` with 1, and 5 that went to `tenants` |
| Lines | 7,650 | 8,700 |
| Classes in the largest cycle | 32 | 5 |
| Mutable boolean fields | 58 | 29 |
| Those of the connection's own class | 15 | 3 |
| Ways to end a connection | 12 methods | One, with 14 reasons |
| What holds a call back | 7 things, asked apart for single calls, batches and overlaps | 8 bits of one mask, in one order |
| Files that act on a guess of the library | 16 | They all ask `ClientTraits` |

The lines include three fixes that were made at the same time. The rest of the growth is interfaces and their comments. `watch` is as it was, with 47 flags and a cycle of 16 classes.

## Options

**How `serve` reaches what it may not import.**

| option | why, or why not |
|---|---|
| A lifecycle object beside each connection | Every flush would touch one more cold object, and [the flat connection](../requests/a-flat-connection.md) is there to avoid that. |
| **`Connection` and `Lease` are abstract, and `lifecycle` has their subclasses** | Each is still one object, and each abstract method has one implementation. The price is that many of their methods are now public. |

What broke the cycle was a rule: the helpers, such as `Departure` and the limits, know only the abstract `Connection`. They say why it should end, and never how.

**The client's traits.**

| option | why, or why not |
|---|---|
| An object for each connection | Every decoded call looks at them, so it would be one more cache miss. |
| Bits in the connection, and static methods | Any code could test a bit, which is how the guesses had spread. |
| **An immutable set of signs, of which equal ones share an instance** | A loop's connections use a handful of instances, which stay in its cache. |

**The gate.** We first meant to give every hold a `Check`. But the watcher does not only hold calls back: it takes steps of its own, and is busy at every event. So it is a plain bit, as are a login and the end of the session.
The grace period for locks used to be looked up for every call. It is now put on the connections when it begins, so that a mask of zero is the whole answer.

**The states.** Five states, three flags and a null became nine states that only go forward. A step back is ignored, and is no broken invariant: a drain, a limit and a close may come in any order, and none of those should stop a server.
We did not make this a pure machine that returns effects. Its effects are calls on the link and the outbox, and a list of them would be allocated at each flush of a draining connection.

## What behaves otherwise

Three combinations of the old flags have no state, and all three need a reload of the secrets or a move at one instant.

- A connection that loses its login while it attaches is closed at once. It used to answer its first calls.
- One whose session is already closing ignores a lost login, and an order to move. That could turn its close into a half-close.
- A call that waits for a ping, or for a survey of a queue, is no longer also polled twice a second. Both flush the connection when they end.

No test's assertion changed with the split, and `CostTest` holds its bounds. We did not time it.

## What is left

`Departure`, `Dismissal` and `EarlyWelcome` have since become [one state machine](../sessions/a-connections-state-machine.md). `ListEnd` still has constants for how Go pings, and comments that name libraries.
`ArchitectureTest` holds the direction between the packages, the size of their cycles, and who may look at a handshake's length.
