# Deep pipelines

2027-01-04 · current, but [batches are cut earlier](a-session-that-is-behind.md)

## Problem

A session's requests must take effect in order. One transaction for each would give a session one request in each round
trip, perhaps 300 a second, however many it has in flight. Kafka's controller and ClickHouse keep many in flight, and
[the goal](../architecture/goals.md) was to serve them as fast as ZooKeeper does.

## Options

A session's waiting requests can share a transaction, as a *batch*. The question was what to do with the reads between
its writes.

| option | consequence |
|---|---|
| End a batch at each read. | That is simpler, but a pipeline of "write, and read it back" goes at a round trip for each pair. |
| **Keep the reads in.** | A read inside a transaction is a conflict. |

## Choice

A session takes up to 1,024 waiting requests, from one write to another with the reads between them, and makes them one
transaction in which each has its own zxid and sees those before it. This was in the first version, so the
[baseline](../../measurements/baseline.md) already made 168,000 writes a second to ZooKeeper's 23,400.

On `f5daf1a` it made 200,000 to 212,000 in three runs, to ZooKeeper's 22,000 to 25,000. The earlier `578e80a` made
218,000 to 225,000, with other heaps. One case was left alone: pipelined reads of values over 16 kB take a round trip
each.

## Wrong guesses

**That those conflicts would be rare.** Under the main job and in the chaos run, sessions that had fallen behind made
long batches over many contended nodes. These were aborted again and again, and grew meanwhile. 508 requests waited over
a second, and the cluster did 400 writes a second. So there are now four rules:

- A batch ends before a read of a node that has changed since the session last looked. A pipeline on its own nodes never
  meets one.
- It ends before a second contended node, unless it has 128 requests or more. Then sending both nodes to one owner is
  the lesser harm.
- After three failed attempts it is halved each time, and so is a transaction that several sessions share.
- A session whose batch was cut offers only twice as much the next time.

**That a session should begin as soon as it has a request.** It began when the first frame of a packet was decoded, so
four requests that were sent together took two transactions. The session now hears of them after the last. This small
thing mattered for [hot keys](hot-keys.md).
