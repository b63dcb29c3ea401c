# A connection's state machine

2027-01-10 · current

## Problem

[The split of `session`](../architecture/serving-apart-from-arriving-and-leaving.md) left the states of a connection as an enum. What moved it from one to the next was in `ManagedConnection`, `Departure`, `Dismissal` and `EarlyWelcome`, which called each other, the link and the loop's timers.
So no transition could be tested without a whole server, and nobody could list them.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where the machine lives | In the connection, as one more superclass | It could not be made without a link. |
| | **In an object of its own. The connection keeps a copy of the phase.** | A request reads only that copy, so it touches no further object and allocates nothing. |
| How it learns of its connection | A record of all facts with each input | One fact costs a system call, and three cannot be asked before the connection has a session. |
| | An interface with a method for each fact | It is shorter, but a test cannot list the methods' answers. |
| | **One method, which takes an enum of 18 facts** | The test answers each fact both ways just where it is asked, so it finds every branch without trying 2^18 cases. |
| How it ends a connection | A table to an enum of manners, and a second switch over those | The second switch would only name the methods again. |
| | **A table from the reason and the facts to a method** | Chosen. |
| `HangUpRule` | Absorb it too | It belongs to a loop and not to a connection, and only says when a reason holds. It stays. |
| The three flags of `LeaseRenewal` | An enum | They change with each heartbeat, and a stored reference gives the collector an old object to search ([why that matters](../requests/a-flat-connection.md)). They stay. We did not measure this. |

The earlier entry had refused a list of effects, because a draining connection would allocate one at each flush. It does so now. Only a connection that is leaving pays for that.

## What changed

| In `serve` and `lifecycle` | Before | After |
|---|---|---|
| Classes that decide a transition | 4 | 1, which does no I/O |
| Mutable boolean fields | 25 | 15 |
| Lines | 7,586 | 7,691 |

The code was meant to get shorter, and did not. A pure machine must name each input, fact and effect, and somebody must translate each of them back: that takes about 150 lines, and the merger saved about 60.
Of the ten flags, eight became states of four enums, one became an optional time, and one became final.

## How we know that it behaves as before

We ran all scenarios on the old and the new code, with a fake network that hashed every frame, close and reset together with its virtual time. Of 3,795 simulations, with 25 million such events, 3,778 had the same hash.
The other 17 are those of SASL, whose nonces are random, and they had the same numbers of events.

One case differs by design, and no scenario has it. A ping that comes before the handshake's answer has left no longer counts as the ping of an idle client. No stock client sends such a ping after a pause.

`ConnectionStateTest` takes each input in each state that can be reached, after five different pauses. Its first run found a bug in the first draft: the table was consulted before the time had been stored, so it judged a half-close by the time of the input before.
