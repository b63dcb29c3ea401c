# Time and expiry

2027-01-04 · current, with its clock amended by [the expiry clock](expiry-clock.md)

## Problem

A session must not expire early, whatever the clocks do and however long the store is down, and its ephemerals must be
gone within 5 s of its timeout. Both [existing layers over FoundationDB](../architecture/prior-art.md) compare wall clocks of different
machines, and both let a paused cleaner delete a live session's nodes.

## Options

These were weighed on paper. Only the chosen ones were built, so there are no figures to compare.

| question | option | why, or why not |
|---|---|---|
| the clock | deadlines by wall clock | A wrong clock expires a live session, and an outage expires all of them. |
| | one clock in the store, kept by an elected server | It needs a failover of its own. |
| | **each server knows a least age for any versionstamp** | Published ages merge with no election, since the older claim is always right. |
| who cleans up | leases on parts of the index | The first server to start would own everything, and balancing would be a second mechanism. |
| | **claims of one second, won by conflict** | The election only saves work, and a dead cleaner costs a second. |

## Choice

A heartbeat is a versionstamp. Each server commits a small transaction, its *tick*, ten times a second, and remembers when it first saw each
version, on its own monotonic clock. That gives a least age for any versionstamp. An outage counts for at most 500 ms. The
tick is a commit and not a read, because a store that reads but refuses commits takes no heartbeats either. The ages are
published once a second ([now more often](locks-go-first.md#one-conflict-and-restarts)), so that a server that has just started can expire a session on time.

The index has 16 slices. Each step of ending a session decides afresh, and conflicts on the heartbeat, the state and each
node's existence, so a cleaner may sleep between any two steps.

A session expires at heartbeat + timeout + 1.5 s, so that one heartbeat can stand for 1.5 s of requests. Less slack means more
heartbeats, and more eats the 3 s allowed for [a lost rack](rack-loss.md). We were given that figure, and did not vary it.

## Wrong guesses

All four kept a dead client's lock alive or expired a live one's, and none was found by the tests written with it.

- **That answering a request shows its client to be alive.** When a client's pipeline filled our inbox we stopped reading,
  and so stopped seeing its pings. To keep its lease from lapsing, each answer from the backlog counted as hearing from it. This
  entry first presented that rule as a trap avoided. It was a bug: a dead client's lock lasted as long as its backlog, 18 s with a
  timeout of 6. Connections are now [always read](../capacity/a-dead-clients-backlog.md), and only an arriving frame counts.
- **That an arriving frame is new.** It may have waited for [a server that was away](stale-frames.md).
- **That any wait of over 500 ms for a tick is an outage.** A store that was merely slow then [slowed the clock](expiry-clock.md).
- **That a store is either up or down.** A tick touched one group of keys, and [the others could be out](expiry-clock.md).
