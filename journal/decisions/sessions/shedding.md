# Shedding sessions

2027-01-05 · current, but off by default since [Moving sessions on command](moving-sessions-on-command.md)

## Problem

Clients stay where they are. After a rolling restart the last server has none, and the others have too many. One starved server among twenty has 5% of the
requests, so it sets the p99 whatever the store does. And the clients of a server that has lost the store wait two thirds of their timeout before they try
another, while their sessions age. ZooKeeper's protocol has no redirect, so the only tool is to close a connection.

## Options

The design that we were given had each server put its sessions and its lag in its tick, and shed 2% a second once it was over 1.2 times the mean. We kept
that, and weighed its other parts on paper.

| part of the design | verdict | why |
|---|---|---|
| A server that sheds also refuses handshakes | dropped | A shed client goes to its next address anyway. One that knows no other would be locked out until it expired. |
| A claim, won by conflict, lets one server shed at a time | replaced | A field in the tick does that with no transaction. If two begin at once, the rate only doubles. |
| Shed whenever over the limit | bounded | Clients that know one address, or only crowded servers, would be disconnected for ever. |
| A server without the store always hangs up | dropped | Every outage of the whole store would end in a storm of reconnects. It asks its peers first. |

## Choice

A server sheds in rounds of ten seconds, of which the first is only two. After each it waits three seconds, and rests for an hour if most of the
clients have come back. It has twelve rounds an hour. Lag is how late a loop's own timer runs, which also shows a process that is throttled as a whole.
A server that has shed for its lag says so for ten minutes, since once it is empty it looks well, and the others would send its clients back.

A server sheds nobody for 30 s after it has applied backpressure, that is, evicted a connection or made a large request or reply wait for others.
The mere use of the bulk loop does not count, or one honest reader of a large node would hide a bad machine. The price is that clients who keep
asking for too much also keep their server from rebalancing.

We measured it in virtual time, with clients that reconnect to any other server (`SheddingTest`).

| sessions on three servers | afterwards | notes |
|---|---|---|
| 900, 600, 0 | 536, 588, 376 within 150 s | It took 770 moves, and never more than 20 in a second. |
| 300 each, the first starved | 79, 430, 391 after 100 s | |
| 600, 0, 0, and the clients know one address | unchanged | At most 25 were disconnected. |

On real processes (`af1db91`, one run, a scripted client) the first case was at 667, 522 and 311 after a minute, and still going.

Twice as many sessions move as would have to, because half of them land on the other crowded server.

### What separate machines changed

The choice above was made in virtual time. Under `fleet` at 150,000 writes a second, on twenty servers of 4 cores, it failed in two ways. These figures are ours.

**It did not see a starved server.** One machine had lost 1.2 of its 4 cores to its neighbours. Its timers ran on time, so it shed nobody, but its packets did not.

| figure | the starved server | the other nineteen |
|---|---|---|
| A round trip to the store, median | 8.7 ms | 2.4 to 3.2 |
| Write p99, at the server | 254 ms | 51 to 94 |

So the lag now includes one trip to the store, and a starved server sheds 5% a second. In the next run the one starved server gave up half of its sessions, and its write p99
came down to 70 ms, beside 35 to 70 on the others.

**One at a time was far too slow.** After a rolling restart the servers had from 153 to 5,072 sessions, where a share was 3,000. These machines can serve about 3,800 at that rate,
so eight of them kept backlogs of 10 to 20 s for as long as we watched. Nobody had shed during the restart, because a server had always just gone. That run had also been through a store
outage, so it overstates the harm. Now servers do not take turns, which also removed a field from the tick, and only the loss of a fifth of the servers stops them. They go on until the emptiest is nearly full.

| sessions, in virtual time | one at a time | all at once |
|---|---|---|
| 900, 600 and 0 | 536, 588 and 376 within 150 s, by 770 moves | **523, 528 and 449, by 907 moves** |
| Twelve servers, from 640 down to 0 | not run | **357 to 435 after a minute, by 3,622 moves** of 5,008 sessions |

The price is in the last cell: most clients reconnect once more. We also considered letting a full server refuse handshakes, so that a restarted one fills at once. A stock client sleeps for up to a second before each
attempt, and among twenty servers it could need ten seconds to find the one that accepts. We did not build that.

With several servers shedding, a server can no longer tell from its own count whether its clients came back. It now looks at whether the servers with room gained any, which also notices an empty server that no client knows.

**Near saturation, shedding did harm.** A ten-minute run of `f3ea0d0` was on hosts so crowded that twenty servers could only just carry the load. Four slow servers shed down to between 1,100 and 2,200 sessions, and stood partly idle. The other
sixteen had little lag, but up to 16,000 requests waiting each. So a server now also publishes how long its requests take. It does not shed onto servers that are worse off, and takes sessions again if they become far worse off.

In the same run 39 live sessions expired, nearly all about a timeout after some server had begun to shed. A connection that is being shed hears no pings while its last requests are answered, and those had a backlog of over 10 s.
It is now closed after a second at the latest. In the next such run, of `858db11`, no session expired.
That second [cut off writes](../../bugs/requests/bug-a-drain-cut-off-a-write.md), and went again once such a connection heard pings.

## Wrong guesses

- An independent check found that a pause in the middle of a round counted as starvation, and that one shed session was enough to judge a round by.
- A server that had shed two sessions while it was warming up, and then received thousands of new ones, took them to have come back and rested for an hour.
- We first counted an unanswered trip to the store as lag. An existing test showed that a server then shed its clients just after an outage had ended.
- The first run on real processes also cut one server off from all other nodes. It kept its clients, since no peer told it that the store was up, and another server began to shed
  towards it. Now silence from its peers strands a server too, and nobody sheds for 30 s after a server has gone.
- The first version took a pause of three seconds for three seconds of lag, and shed while a thousand clients were still connecting. Existing tests caught
  both. The three seconds now begin again after a gap, and while the server is still filling.
- We took lag for a sign of a bad machine. [Greedy clients](../capacity/greedy-clients.md) made a server run 98 ms late, and it shed 55 sessions. It sheds
  the oldest first, and those are the honest ones. Thousands of greedy sessions also make a server look crowded, so backpressure stops both kinds of shedding.
- We expected the limit of 1.2 to refill a restarted server. Among twenty it does not: the other nineteen have only 1.05 times their share. Filling it would
  take nineteen disconnections for each session that arrives, and nobody is overloaded, so we left that.
