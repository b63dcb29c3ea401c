# Planted defects that outlast a rewrite

2027-01-08 · current

## Problem

A [planted defect](simulator.md) is a patch, and dies with the lines that it changes. Of the 231, 53 patched the servers' `session`, `watch`, `txn` and `write`
packages and 24 the store's `replica` package, all of which are to be replaced. They prove two things: that a mistake of that kind is caught, and that the
simulator's checker can fail at all. Two more were [not caught by their tests](../../experiments/third-round-last-testers.md), and nobody knew why.

## Options

| Option | For | Against |
|---|---|---|
| Make each patch again after each rewrite | It proves the most. | 77 patches by hand, several times, and a search of up to 5,000 seeds for each of 34 |
| Switches in the product's code | They move with the code. | They are rewritten with it too, and ship. |
| Name a test of behaviour for each | The new code must pass it, whatever its shape. | It does not show that the test still reaches the mistake in the new code. |
| Lie in the store's contract, or on the wire | It knows nothing of the servers, and takes seconds. | It resembles a server's mistake, but is not one. |

## Choice

The last two together. The 154 patches to code that stays remain. [The catalogue](../../../testing/simulator/defects/README.md) has the rest, and `bin/plant-defects --check` fails if a test that it names has gone.
The patches themselves are in `cb78f24f`.

**Named tests.** 43 of the 77 already named one. For each of the other 34, which only seeds had caught, we applied the patch and ran the one to three likeliest classes.
A scripted test failed for 30. One of those only counts trips, so it proves nothing about the stale read. That one and the other four now name a lie that looks the same to a client, and the catalogue says that this is weaker.
One row went at once, with the rule that it tested: a list of watches now ends with its first short piece.

**Lies.** `SeamDefectsTest` has 23, which between them break each promise but *recovery* and *service*. It takes seeds on the model store, at 2.4 s of CPU each, until the named promise breaks. Of the first six seeds:

| Lie | Promise | Seeds that saw it |
|---|---|---|
| No conflicts on a node's subscribers | *event-first* | 4 |
| No conflicts on persistent watches | *event-first* | 2 |
| No conflicts on a session | *durable*, *ordered* | 2, 1 |
| No conflicts on a node | *sequential*, *atomic*, *access* | 5, 4, 1 |
| A session's log is not written | *resumable* | 3 |
| Pings are answered by the wire | *no-early-expiry* | 2 |
| An expired session is welcomed | *final*, *lock-exclusion* | 5, 3 |
| Fifteen others | | 5 or 6 |

Three lies were of no use. With no conflicts on heartbeats nothing broke in six seeds, so that race is left to its patch. Calling an unknown outcome an abort broke nothing either, presumably because a retry looks for its receipt anyway.
And a store that reads at an old version trips the server's own invariant before any client sees it, so stale reads are planted on the wire.

## The two that were not caught

Both tests had been right, and a later fix had taken their defect out of reach.

- **The stagger of elections does not double.** Since [a node makes way for a rival](../../bugs/store/bug-votes-split-again-and-again.md), the vote no longer splits in that story: 60 elections, of three and five nodes on slow links and slow disks, took the same time to the millisecond with and without the defect.
  The doubling is now only a second defence, so `VoterTest` checks it directly: two candidates that keep failing drift more than a round trip apart.
- **A restart forgets a section's deadline.** The test had one node, and a lone node now trims nothing until it has replayed its log. The new test has three. Our first two attempts still passed with the defect, although a trace showed the segments being deleted:
  the replay's read was queued ahead of the deletion, and then a second power loss undid the deletion, which nothing had synced. So it writes again before the second crash.
