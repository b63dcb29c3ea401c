# One feed for each loop

**The problem.** `fleet` cost 385 us of CPU a write, and the profiles were flat. So I counted instead. For
each write the layer made about eleven scans, and only five were of the tree. The rest were sessions
asking whether anything had happened to them: at every step, after every heartbeat and before every
write. The answer was nearly always no. Each session also kept a key watch, which was set again after
every event.

On separate machines it was worse than CPU. The shared log was read one read at a time, so a step often
waited for the one under way and then for its own.

| option | scans for a read | fault |
|---|---|---|
| Each session reads its own log and state, as before. | 2 | The problem. |
| Send every change to the shared log: a [crowd of 0](crowd-bound.md). | 2 | Every loop reads every event, and no session has a log. |
| Hash sessions to buckets, and let a loop tail those of its sessions. | 1 | Clients choose their servers. After one rolling restart each loop would tail every bucket, and only a fresh benchmark would look good. |
| **Each loop tails one feed, and follows name it.** | 1 | A reconnect must write its follows again. |

Only the last was built. A writer still appends to the session's durable log, and in place of ringing
that session's bell it appends the same change to the feed that the follower's row names. Whoever ends or
moves a session puts a *fence* in the feed that its state names. So one read of a feed through a version
tells a loop that thousands of sessions are live, still its own and owed nothing. The log is now read
only after a reconnect.

That one fact removed four reads, not one:

- A read needs only its node.
- An event needs no read at all, since the feed carries it.
- A heartbeat counts once the feed has been read past it.
- A write's first attempt begins at the version that the feed has reached, so it need not read its
  session. It still conflicts on it.

Feeds are numbered, 256 of them, and not named for their loops. Writers go on appending to a dead loop's
feed until its sessions have moved or expired, and a fixed set can be trimmed by age without anyone
deciding that a loop is dead. The price is that a loop which is away for over 10 s, and had news
meanwhile, hangs up on its clients. They lose nothing: their logs have it.

## Measured

Half-size `fleet` at 25,000 writes a second, on 18 cores of a machine that was busy with other work.
Single runs, in us of CPU a write.

| | stores | servers |
|---|---|---|
| before (b1e4162) | 302 | 177 |
| with feeds, [a paced client](packets.md) and the store's first changes (7ef9d44) | 168 | 183 |

The three landed within ten minutes of each other, so the gain is not the feeds' alone. **I had expected
the servers to gain most, and they gained nothing.** Their cost was [being woken](a-servers-beat.md).

## What failed

One simulated seed in eight lost an event. A session that had just reconnected wrote its follows in a job
that began at the last zxid its *client* had seen. That version showed the old epoch, so the job took the
connection for fenced and did nothing. Until then every first job had come after a step that had read
the state. The follows went on naming the old feed. It never reached the main branch.

## Not done

A write still takes two reads besides its commit: one for the node and its followers, and one for the feed
and the tallies. On separate machines they are 6 ms of 16. The second could be sent with the commit, to be
answered at the commit's version, but every store would have to offer that.
