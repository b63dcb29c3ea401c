# Hot keys: sets that do not conflict

2027-01-04 · current, but the store now [counts a set's rivals](two-trips.md)

## Problem

Optimistic commits give a hot node one write in each round trip. The [baseline](../../measurements/baseline.md) made 3,000 sets a second at
Zipf 0.99, where ZooKeeper makes 93,000, and some requests waited for as long as the load lasted. [The goal](../architecture/goals.md)
was twice ZooKeeper's rate.

## Options

### Owners (`86c1495`)

This is what [the starting design](../architecture/starting-design.md) has. A node on which writers conflict is marked, and its writes
go to one *owner*, which commits them in groups. A request that needs two marked nodes moves both to one owner that is
common to all such nodes.

It made **34,000** sets a second, in one run on a busy machine. One thread was 57% busy and the others 10%. A client
with four sets in flight sends them as one batch, so nearly every batch tied two nodes together. Soon all that was hot
sat at the common owner, one transaction at a time. The main job has the same shape, since its multis draw two to four
nodes from one distribution. On paper they would put half of all sets in one thread.

### Reservations

A multi could reserve its hot nodes at their owners. We did not build that. The busiest node is in some 1,300 multis a
second at the target, and each would hold it for a round trip.

### No conflict at all (`a99bd78`)

An unconditional set does not need the old data. It needs the node to exist, and it must report the version that it
made. So it can depend only on the node's identity and its children, and raise the version by atomic add. Then no set
conflicts with another, on any server, alone or in a multi. That leaves the question of the version in the reply:

| option | fault |
|---|---|
| Read the node at the commit's version. | On FoundationDB a version holds many commits. It also lasts only 5 s. |
| Use an add that returns its result. | FoundationDB has none. |
| Keep a journal in the node, and count back from its present version. | A delete takes the journal with it. |
| **Count the sets between our read and our commit.** | Each set writes one more small row, which is kept for 10 s. |

## Choice

Sets do not conflict, and each leaves a *set record* by which others count (`CountRecords`). The stretch between a read and
its commit is settled history, so it can be counted at any later version, and a delete in it would have aborted us. It
is read in the round trip that the reply needs anyway. A server that is away for more than 10 s between a commit and its
reply can no longer count, and closes that connection rather than guess.

A conditional set cannot starve either. Whatever aborts it has raised the version, and a version that has passed is
wrong whatever is written next. So its refusal depends on no data. Owners remain for what truly depends on the last
writer: see [the storm](sequential-storm.md).

| step | sets a second | ZooKeeper |
|---|---|---|
| `a99bd78`, one run on a busy machine | 107,000 | |
| Unrelated writes that arrive together share a transaction (`bed338f`), one run on a quiet machine | 148,000 | |
| G1, or Shenandoah, with huge pages in place of ZGC, one run each | 146,000 and 148,000 | |
| [Calls that come together are served together](deep-pipelines.md), and a cheaper store (`578e80a`), three runs | **245,000 to 261,000** | 89,000 to 92,000 |
| `f5daf1a`, three runs | 255,000 to 319,000 | 89,000 to 92,000 |

## Wrong guesses

We had seen on paper that owners would tie the hot nodes together, and built them anyway, because the alternative seemed
unable to tell a client its node's new version.

### Two collapses that this uncovered

**Reads behind a backlog.** The main job, offered 40,000 writes a second, fell to 12,000 and stayed there. A session
that is behind has reads between its writes. Those went into its transaction, and so it depended on hot nodes after all.
It marked them, they were tied together, and the common owner kept every session behind. Now a batch is cut before a
read of anything that others are writing, and only a single request can tie nodes together.

**Events aborted their own session's writes.** A tenth of all commits were still aborted, and we blamed false conflicts
in the store's table of hashes. In fact the built-in store takes an append to a group of keys as a conflict with any
read in it, and a session's state lay in the group of its log. A session that watched a busy node could not write, and
could not even be expired. The model store has exact conflicts, so no test of the layer saw it. With [the
fix](../architecture/key-layout.md#wrong-guesses), aborts fell to 1%.
