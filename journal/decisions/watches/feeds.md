# One change feed for each event loop

2027-01-04 · current, but a feed now belongs to a server, and [is pushed](../requests/two-trips.md)

## Problem

The main job, `fleet`, cost 385 µs of CPU for each write, and the profiles were flat. So we counted instead. For each
write the layer made about eleven scans of the store, and only five were of the tree. The rest were sessions asking
whether anything had happened to them: at every step, after every heartbeat and before every write. The answer was
nearly always no. Each session also kept a key watch, which was set again after every event.

On separate machines it cost more than CPU. The entries for [crowded watches](herd.md) were read one read at a time, so
a request often waited for the read under way and then for its own.

## Options

Only the last was built.

| option | scans for a client's read | fault |
|---|---|---|
| Each session reads its own log and state, as before. | 2 | That is the problem. |
| Treat every watch as crowded, with [a bound of 0](crowd-bound.md). | 2 | Every event loop reads every event, and no session has a log. |
| Hash sessions to buckets, and let a loop read those of its sessions. | 1 | Clients choose their servers. After one rolling restart each loop would read every bucket, and only a fresh benchmark would look good. |
| **Each loop reads one feed, and subscriptions name it.** | 1 | A reconnect must write its subscriptions again. |

## Choice

A writer still appends a change to the subscriber's durable log. In place of waking that session, it appends the same
change to the *feed* that the subscription names. Whoever ends or moves a session puts a *fence* in that session's feed.
So one read of a feed, up to some version, tells a loop that thousands of sessions are live, still its own, and owed
nothing. The log is now read only after a reconnect.

That one fact removed four reads:

- A client's read needs only its node.
- An event needs no read at all, since the feed carries it.
- A heartbeat counts once the feed has been read past it.
- A write's first attempt begins at the version that the feed has reached, so it need not read its session. It still
  conflicts on it.

There are 256 feeds, and they are numbered, not named for their loops. Writers go on appending to a dead loop's feed
until its sessions have moved or expired, and a fixed set can be trimmed by age without anyone deciding that a loop is
dead. The price is that a loop which is away for over 10 s, and had news meanwhile, hangs up on its clients. They lose
nothing, because their logs have it.

We measured a half-size `fleet` at 25,000 writes a second, on 18 cores of a machine that was busy with other work, in
single runs. Three changes landed within ten minutes of each other, so the gain is not the feeds' alone.

| µs of CPU for a write | store nodes | servers |
|---|---|---|
| before (`b1e4162`) | 302 | 177 |
| with feeds, [a paced client](../requests/packets.md) and the store's first changes (`7ef9d44`) | 168 | 183 |

A write still takes two reads besides its commit: one for the node and its subscribers, and one for the feed and the
[set records](../requests/hot-keys.md). On separate machines they are 6 ms of 16. The second could be sent with the commit, to be
answered at the commit's version, but every store would have to offer that. We [tried it later](../requests/reading-ahead.md).

## Wrong guesses

**We had expected the servers to gain most, and they gained nothing.** Their cost was [being woken](../requests/a-servers-beat.md).

**The first version lost an event in one simulated run of eight.** A session that had just reconnected wrote its
subscriptions in a transaction that began at the last zxid its *client* had seen. That version still showed the old
connection as the session's own, so the transaction took the new one for fenced and did nothing. Until then, every first
write had come after a read of the state. The subscriptions went on naming the old feed. This never reached the main
branch.
