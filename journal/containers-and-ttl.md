# Containers and TTL nodes

**The problem.** Curator makes every lock's parent a container, so a fleet may have a million. They
must go within seconds, where ZooKeeper sweeps once a minute. Any number of servers reap, any of them
may sleep for an hour between deciding and committing, and none has a clock that we trust.

## Finding them

| option | fault |
|---|---|
| Index all containers, and scan them, as ZooKeeper does. | A million node reads for each sweep, nearly all in vain. |
| The last child's delete removes the container too. | It must depend on the child count, so siblings' deletes conflict. And a lock's directory would come and go with every turn. |
| The delete leaves a note if it sees no other child. | Two last children that go at once each see the other. |
| **Every delete under a container leaves a *reminder*.** | One blind write more for such a delete. |

A reminder has one key for each path, and holds a stamp. So a busy container keeps overwriting its own,
which never gets old enough to be looked at, and an unused one has none. Whoever wins a slice of the
heartbeats sweeps the same slice of reminders, in pages of 256. No new election was needed.

A visit that only drops a reminder conflicts on the reminder alone, and so is not aborted by a busy
node. A visit that deletes conflicts on all of the node, as a client's delete does.

Measured on one store node and two servers: 50,000 containers, emptied by one session's close, were gone
3.9 s after its reply. The grace is 3 s of that.

**Why a grace.** Programs written against ZooKeeper may list a lock's directory just after the last
release, and count on it being there. `container.grace=60s` gives them about what they had. A parent that
the reaper itself empties gets no grace, or each level of a path would add 3 s.

## Telling the time

`Ages` knows a least age for any stamp with no wall clock, but only for a few minutes. A TTL may be 34
years.

| option | fault |
|---|---|
| The wall clock against `mtime`, as in ZooKeeper. | One server whose clock is a minute fast deletes every live node with a shorter TTL. |
| A cluster clock in the store, advanced by least ages. | Each step loses up to 250 ms. By estimate, a TTL of a day would end minutes late. |
| **Ages up to two minutes, and past that the wall clock as well.** | A fast clock can still end a *long* TTL early, though never within two minutes of a set. |

So the short TTLs that stand in for leases trust no clock, and an outage does not count against them.

A set of a TTL node writes nothing more. The reaper finds that the node is younger than its reminder,
and puts the reminder off. A long TTL's reminder is dated, so that sweeps do not pass over it, but by at
most an hour: a client's delete does not know where the reminder is, and leaves it behind.

## Evidence

`ReapingComparisonTest` has ZooKeeper and Signalbox reap the same random tree. The simulator's clients
race the reapers, which reaped 29,607 nodes in 500 seeds. Three planted defects were each caught within
nine seeds: no conflict with a new child, a TTL counted from the create, and no reminder.
