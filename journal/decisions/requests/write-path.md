# One write path, in five stages

2027-01-05 · current

## Problem

A newcomer who read the first round's write path found a simple design under layers of fast paths. There were three ways to check that a
session is live, four to check that a sequential name is free, three kinds of receipt, and eight places that cut a batch short. Two of the
fast paths had never been shown to gain anything, and the two central classes asserted nothing.

## Options

We switched each fast path off, and measured [in virtual time](two-trips.md) on `b5f40ec`. Each figure is one run.

| without | `fleet` write p99, ms | scans for a write in `fleet` | in `storm` | kept? |
|---|---|---|---|---|
| nothing switched off | 18.3 | 5.6 | 2.6 | |
| the liveness hint, so that every batch reads its session | 18.0 | 6.5 | 3.6 | yes, for the scans |
| the scan of numbered names, so that a create looks at its name in a second trip | 20.9 | 5.6 | 3.5 | yes |
| beginning at the newest known version | 20.7 | 5.5 | | yes |

Sharing a transaction among unrelated writes saves only CPU, which virtual time cannot show. We kept it on the strength of
[the first round's measurement](hot-keys.md). Deciding a storm's next group ahead earned nothing here until that group could also
[be sent ahead](overlapping-requests.md#the-storms-groups-overlap-too).

## Choice

A write passes through five stages: batch, route, decide, commit and resolve. The package `server.write` names them, and
[ARCHITECTURE.md](../../../ARCHITECTURE.md#a-write) follows a write through them.

**One check of a session.** A new batch carries a *liveness hint*, which is the watermark through which its session was live. Whichever loop
executes it trusts that, unless its tail has brought a revocation since. Without a hint it reads the session. Before, the origin and the owner had
a mechanism each, and the owner read the revocations for every group.

**One check of a sequential name.** A create scans its prefix's names and their subscribers along with the parent, from the least number
that can come next (`NumberedNames`). That replaces a guess at the next name, and two scans that each served one case. If the scan is cut off at
32 names, the create reads its name like any other.

**One kind of receipt.** Every receipt holds its replies, so whoever finds it can answer. This is the one simplification that costs
something. A write of `fleet` now commits 675 bytes where it did 609, although it no longer writes a set record. A write of `pipeline`
commits 116 where it did 20, since a batch writes only each node's last state but keeps every reply. On a quiet machine
[its rate did not change](overlapping-requests.md#the-storms-groups-overlap-too). An owner now sends the replies back, so an origin reads a receipt
only if an outcome was lost.

**The rules that cut a batch short** are all in `Batching`. Each stage asks it, since only routing knows a call's owner, and only deciding
knows a reply's size. Three more fast paths were [measured later](../../measurements/cpu-of-a-write.md#options), and one of them was deleted.

## Wrong guesses

**That the scan of numbered names could go.** The first round could not tell its gain from noise, and we expected to delete it. Lock creates
are a tenth of `fleet`'s writes, so a third trip for them is the p99.

**That the hint would save time.** The session is read in the same trip as the node, and the model charges nothing for one more scan. It
saves the store a seventh of its scans in `fleet`, and over a quarter in a storm.
