# Containers and TTL nodes

2027-01-04 · current

## Problem

Curator makes every lock's parent a container, so our user may have a million. They must go within seconds of becoming
empty, where ZooKeeper sweeps once a minute. Any number of servers reap them, any of those may sleep for an hour between
deciding and committing, and none has a clock that we trust.

## Options

These were weighed by argument. For finding the nodes that are due:

| option | fault |
|---|---|
| Index all containers, and scan them, as ZooKeeper does. | Each sweep reads a million nodes, nearly all in vain. |
| The last child's delete removes the container too. | It must depend on the count of children, so siblings' deletes conflict. And a lock's directory would come and go with every turn. |
| A delete leaves a note if it sees no other child. | Two last children that go at once each see the other. |
| **Every delete under a container leaves a *reminder*.** | Such a delete makes one more blind write. |

For telling the time, servers know [the least age of any versionstamp](time-and-expiry.md) with no wall clock, but only
for a few minutes. A TTL may be 34 years.

| option | fault |
|---|---|
| Compare the wall clock with `mtime`, as ZooKeeper does. | One server whose clock is a minute fast deletes every live node with a shorter TTL. |
| Keep a cluster clock in the store, and advance it by least ages. | Each step loses up to 250 ms. By estimate, a TTL of a day would end minutes late. |
| **Use ages up to two minutes, and past that the wall clock as well.** | A fast clock can still end a *long* TTL early, though never within two minutes of a set. |

## Choice

A reminder has one key for each path, and holds a versionstamp. So a busy container keeps overwriting its own, which
never gets old enough to be looked at, and an unused one has none. Whichever server wins the right to scan a slice of
the heartbeats also sweeps the same slice of reminders, in pages of 256, so no new election was needed.

A visit that only drops a reminder conflicts on the reminder alone, and so is not aborted by a busy node. A visit that
deletes conflicts on all of the node, as a client's delete does.

An emptied container gets a grace period, because programs written against ZooKeeper may list a lock's directory just
after the last release, and count on it being there. `container.grace=60s` gives them about what they had. A parent that
the reaper itself empties gets no grace, or each level of a path would add 3 s.

The short TTLs that stand in for leases trust no clock, and an outage does not count against them. A set of a TTL node
writes nothing more: the reaper finds that the node is younger than its reminder, and puts the reminder off. A long
TTL's reminder is dated, so that sweeps do not pass over it. It is dated by at most an hour, because a client's delete
does not know where the reminder is, and leaves it behind.

We measured one store node and two servers. 50,000 containers, emptied by one session's close, were gone 3.9 s after its
reply, and the grace is 3 s of that.

`ReapingComparisonTest` has ZooKeeper and Signalbox reap the same random tree. The simulator's clients
race the reapers, which reaped 29,607 nodes in 500 seeds. Three planted defects were each caught within
nine seeds: no conflict with a new child, a TTL counted from the create, and no reminder.

## Wrong guesses

None was recorded.
