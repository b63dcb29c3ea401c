# Stock clients, and other people's tests

2027-01-04 · current

## Problem

Our tests share our reading of the protocol, and [the comparison with ZooKeeper](comparing-with-zookeeper.md) knows only
the Java client and a bare socket. Applications use other clients, and lean on things that we would not think to ask
about.

## Options

We could test each call with each client, or give all clients one short tour. kazoo, Go, Node and C each implement the
protocol anew, and they differ most in how they reconnect, so we preferred a tour. We could also run other projects' own
suites against Signalbox. That needs changed copies of their code, which cannot be kept in this repository, so it can
only be done by hand.

## Choice

In `bin/test`, all four clients take the same tour and must print the same lines. Its heart is a server's death under a
client that holds a lock, and a watch on a node that only it may read. The client must resume, sign in again, and hear
what it missed. Curator's and kazoo's recipes run between two servers, and Patroni fails a real PostgreSQL over.

Debian starts what it installs, and gives PostgreSQL a database that starts at every boot. `bin/install-test-clients`
holds both off.

### The other projects' own suites

We ran these once, by hand. In each we replaced only the code that starts a server with code that starts Signalbox. The
machine had five times more work than cores. Some tests that passed never reach Signalbox, because they test the client
alone, or start a ZooKeeper in another way.

| suite | passed | failed |
|---|---|---|
| ZooKeeper 3.9.6: 41 classes that use a client | 376 | 48 |
| Curator 5.9.0: client, framework and recipes (one class would not load) | 536 | 32 |
| kazoo 2.11.0, without SASL | 481 | 5 |
| samuel/go-zookeeper, until a test of its own decoder panicked | 24 | 5 |

| why they failed | ZooKeeper | Curator | kazoo | Go |
|---|---|---|---|---|
| They reach into the server's objects, or need what our set-up or machine lacked. | 36 | 4 | 1 | 1 |
| We lack it: reconfig, read-only mode, some words, `jute.maxbuffer`, SASL super users and wildcards, turning TTLs off. | 8 | 10 | 4 | |
| They expect the next write's zxid to be one more. | 4 | | | |
| They give a container or TTL node from 20 ms to 1.5 s to go. | | 9 | | |
| They expect a lone server of three to stop serving. | | 1 | | 1 |
| They expect ZooKeeper 3.4's open `getACL`. | | | | 1 |
| Timing, as far as we can tell. | | 8 | | 2 |

The last row is a judgement. Most of its tests race within the client, or expect a server to restart at once. We ran six
again, and they passed. Two deserved more. Go's `TestSetWatchers` leaves one second for a list of 1,000 watches in
pieces of 1 kB: we took 0.2 to 0.7 s in three more runs, since each piece costs trips to the store. And Curator's
`TestLongNetworkPartition` once waited in vain for a queue's item, which is how a lost watch would look. It passed 13
times afterwards, and **we do not know why it failed**: see [below](#the-item-that-never-came).

The suites found two things. A `check` outside a multi was served, where ZooKeeper refuses it. And `cons` was missing,
which is how an operator finds the machine that owns an ephemeral node. Both are put right, and the counts for ZooKeeper
are from after that.

### The item that never came

`TestLongNetworkPartition` starts a queue's consumer, kills the only server for 52 s, and restarts it. By then the
consumer's client has given up its session. A second client puts one item, and the consumer has 50 s to get it. So no
watch has to survive a reconnect: the consumer lists the queue anew, with a watch, in a new session. The log of the run
that failed was not kept.

| what could fail it | what we know |
|---|---|
| Ours: the put races the new watch, and is not logged for it. | A writer conflicts on a watch's subscribers. `WatchTest` races the two, and the simulator checks every event. |
| Ours: the key watch that wakes the server is lost in the restart. | That would cost 2 s, since a loop reads its feeds that often anyway. |
| Ours: the queue's parent, a container, is reaped. | It has a child throughout. |
| Curator's: the consumer deletes an item before it hands it over. If that reply is lost, the retry finds no node, and drops the item. | From reading its code. We did not see it happen. |
| Curator's: a listing or a put that fails in the background is dropped in silence. | That is also from reading its code. |
| The machine's: it was overloaded, and ran out of memory once that hour. | We cannot tell whether that touched this run. |

We then ran that scenario with Curator 5.9.0 and the test's own timeouts, for 25 or 50 pairs of clients at a time, each
with its own queue.

| server | restarts | items delivered |
|---|---|---|
| `dev`, killed, and away for 52 to 67 s | 28 | 1,400 of 1,400 |
| the same, drained in place of killed | 14 | 700 of 700 |
| a build from just after the failure, killed, on one core with its clients and four busy loops | 14 | 350 of 350 |
| ZooKeeper 3.9.6, killed | 14 | 700 of 700 |

**It was not reproduced, and so is not explained.** That rules out a watch that is lost often in this scenario. It does
not rule out a rare loss, nor one in the very build that failed, and pairs that share a restart are not independent
trials. A reading of the path from subscription to event found nothing that loses one. It did find [other
bugs](../../bugs/bugs.md), none of which this scenario can reach.

Later somebody else read the test and that path again, and found no way to lose the watch either. They also ran
Curator's own test class, unchanged, with a script that kills and restarts `dev` (a build of 1f18175's layer). Each run
had its own client process and server, twenty at a time on busy cores, and half had up to 5 s more of outage. **All 505
passed**, so it now fails less than once in 160, with 95% confidence. The one failure stays unexplained.

## Wrong guesses

We expected the tours to find a bug in the order of logins and watch lists. They found nothing.
