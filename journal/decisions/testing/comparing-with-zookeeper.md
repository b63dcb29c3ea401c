# Comparing with a real ZooKeeper

2027-01-04 · current

## Problem

"Behaves as ZooKeeper does" covers hundreds of small facts, and tests that are written by whoever wrote the server
repeat its misreadings. So a real ZooKeeper 3.9.6 must decide what is right.

## Options

| chosen | instead of | why |
|---|---|---|
| Sessions take turns. | Sessions that write at once. | Then there are many right answers, and the two systems would pick different ones. So the only concurrency here is a session's own pipeline, of up to 24 requests. Races between sessions are [the promise checker's](../../experiments/checking-the-promises.md) job. |
| There is no barrier between turns. | A `sync` of every session after each write. | That would be simpler, but it would flush the events whose place we want to see. An event is compared where it turns up: before that session's next reply, between two pipelined replies, or unasked. |
| The generator looks at ZooKeeper's tree to aim its operations. | A model of the tree. | A model would be a third implementation to get wrong. |
| There are two clients, the official one and a bare socket. | The official one alone. | That is what users run, but it silently drops an event for which it holds no watch, and answers an empty multi by itself. |
| Only Signalbox's session loses its connection. | Both lose it. | ZooKeeper loses and reorders events across a reconnect, so it cannot be the reference for that. A session that never left can. |

## Choice

Each session has a twin on the other system, and both get the same seeded operations (`DifferentialTest`). A run is
1,000 turns, which make about 5,500 replies and 1,100 events.

Zxids must map one to one and in order, owners by session, and times by commit. One difference is
allowed: a session's several ephemerals may go in several commits, and in any order.

To show that it can fail, a second ZooKeeper is compared with the first while nine small lies are told for it, one at a
time, such as a lost event, an event after its read, and null data as empty. Each is caught. Each real run also asserts
that it reached some 50 kinds of outcome.

We also planted two bugs in the server. A delete that spends only one of a session's two watches was
caught at turn 39. Dropping the test that a change is newer than the watch's read was not caught by
seed 1 of the bare-socket run, the only one tried.

### What it found

All of these came from the tests that were written by hand, around the edges.

| test | what was wrong |
|---|---|
| Curator's election | It passed, but took 42 s where ZooKeeper took under 3. Curator asks about its watches (opcode 17) just before it closes. We hung up, as for any unknown opcode, so the close was lost and the leader's node stayed until the session expired. Requests that ZooKeeper knows are now refused without hanging up, and the test asserts that the node is gone at once. |
| A multi of 10,000 deletes | It had not finished after 30 s. A multi stops at the first node that it has not read yet, and the rest of a short page was asked for only on such a stop: a round trip for each. Now all are asked for together, and the whole test takes 2 to 3 s. |
| Bad requests | A null path read the root, and malformed `digest` and `ip` ACLs were stored. |
| A flipped bit in the log | The store stopped with the right message, but `local start` had already reported success, because it waited only for the port. |

Most bad-input tests were tried on ZooKeeper first. Apart from the limit on paths, it fails two. A
wrong password costs the real session its connection. And a client that never reads had all of
100,000 pipelined writes applied, each followed by a read of 1 MB; the test allows Signalbox 64.

The rest of the protocol was added later, and agreed at its first run. The reaping of containers is put off on both
sides in the random runs, and [compared apart](../sessions/containers-and-ttl.md). A session with persistent watches syncs before it
loses its connection, so that it has nothing to be [told again](../watches/standing-watches.md#after-a-reconnect).

### Known differences

`getAllChildrenNumber` walks the subtree at one version, since a kept count would make every create add
to all its ancestors. 99,099 nodes took 195 to 275 ms, and held up the server's other sessions for about
as long. So more than 100,000 nodes are refused, and so is a read-only multi whose answer passes 16 MB.

A path is limited to about 8 kB and an ACL list to 64 kB. The runs above use only lists that allow anyone
anything. [A later one](../security/access-control.md#compared-with-zookeeper) has ACLs that bite.

## Wrong guesses

We expected the random runs to find most of the bugs. They found none: seeds 1 to 9 agree.
