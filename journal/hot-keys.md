# Hot keys: sets that do not conflict

**The problem.** Optimistic commits give a hot node one write in each round trip. The
[baseline](baseline.md) made 3,000 sets a second at Zipf 0.99, where ZooKeeper makes 93,000, and some
requests waited for as long as the load lasted.

## First try: owners (86c1495)

As the starting design has it. A node on which writers conflict is marked, and its writes go to one
owner, which folds them. A request that needs two such nodes moves both to one common owner, the *knot*.

It made **34,000** sets a second (one run, on a busy machine). One thread was at 57% and the others at
10%. A client with four sets in flight sends them as one run, so nearly every run tangled two nodes, and
soon all that was hot sat in the knot, one transaction at a time. `fleet` has the same shape: its multis
draw two to four nodes from the same distribution. On paper they would put half of all sets in one thread.

I had seen that on paper before building it, and built it anyway, because the alternative seemed unable to
tell a client its node's new version.

Reservations, the design's other remedy, were not built. The busiest node is in some 1,300 multis a second
at the target, and each would hold it for a round trip.

## What avoids the problem (a99bd78)

An unconditional set does not need the old data. It needs the node to exist, and it must report the version
that it made. So it depends only on the node's identity and its children, and raises the version by atomic
add. No set conflicts with another, on any server, alone or in a multi.

That leaves the version in the reply:

| option | fault |
|---|---|
| Read the node at the commit's version. | On FoundationDB a version holds many commits. It also lasts only 5 s. |
| An add that returns its result. | FoundationDB has none. |
| A journal in the node, counted back from its present version. | A delete takes the journal with it. |
| **Count the sets between our read and our commit.** | One more small row for each set, kept for 10 s. |

The last is `Tallies`. That stretch is settled history, so it can be counted at any later version, and a
delete in it would have aborted us. It is read in the round trip that the reply needs anyway. A server that
is away for more than 10 s between a commit and its reply can no longer count, and closes that connection
rather than guess.

A conditional set cannot starve either: whatever aborts it has raised the version, and a version that has
passed is wrong whatever is written next. So its refusal depends on no data.

| sets a second | |
|---|---|
| a99bd78, busy machine | 107,000 |
| with a turn's unrelated writes in one transaction, quiet machine, bed338f | 148,000 |
| G1, or Shenandoah, with huge pages, in place of ZGC | 146,000 and 148,000 |

Those are single runs. With [calls that come together served together](deep-pipelines.md), and a cheaper
store, 578e80a made **245,000 to 261,000** in three runs, to ZooKeeper's 89,000 to 92,000. Owners remain for
what truly depends on the last writer: see [the storm](sequential-storm.md).

## Two collapses that this uncovered

**Backlogged reads.** `fleet`, offered 40,000 writes a second, fell to 12,000 and stayed there. A session
that is behind has reads between its writes, those were folded into its transaction, and so it depended on
hot nodes after all. It marked them, they were tangled, and the knot kept every session behind. Now a run is
cut before a read of anything that others are writing, and only a single request can tangle.

**Events aborted their own session's writes.** A tenth of all commits were still aborted. I blamed false
conflicts in the resolver's table. In fact the built-in store takes an append to a group as a conflict with
any read in it, and a session's state lay in the group of its log. A session that watched a busy node could
not write, and could not even be expired. The model store has exact conflicts, so no test of the layer saw
it. Transactions now take turns at a key in a group of its own, and aborts fell to 1%.

**Where it stands** (f5daf1a, three runs). 255,000 to 319,000 sets a second, to ZooKeeper's 89,000 to 92,000.
