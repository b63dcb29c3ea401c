# A lease is a few numbers

2027-01-08 · current

## Problem

A request touched its connection's `Liveness`, its `Lease` and that lease's list of renewals, all of them cold, and read the clock in each. Every heartbeat stored a new object in that list, and every look at a client stored a new timer.
A batch of heartbeats had a timer and two sorted sets. "Send it again while the store fails" was written three times, with three sets of intervals. Those classes had 32 named spans of time.

## Options

**The state of a connection.**

| option | why, or why not |
|---|---|
| An immutable `Lease`, replaced at each renewal | It stores a young object into an old one every second, which is what makes a young collection long. |
| A `Lease` of primitives beside `Liveness` | A request still finds two objects cold. |
| **`Liveness` extends `Lease`** | It is one object. `Lease` refers to nothing, so its rules can be read alone. Its fields cannot be final, since a connection is older than its session. |

**Looking at silent clients.** A timer wheel would link connections to each other, which stores references again. `Sweep` has one array of times and one timer, and goes through that array at most every 20 ms. It touches only the connections that are due.

**Keeping an old heartbeat from landing after a new one.** [Heartbeats overlap](../../bugs/sessions/bug-a-heartbeat-waited-for-the-one-before.md), so a batch must abort the earlier ones of its leases. That was why a lease had a list.

| option | why, or why not |
|---|---|
| A lease remembers only its last batch | That one aborts its own predecessor only if it commits. |
| Every batch aborts all that are under way | On slow disks those are hundreds, and any reordering aborts heartbeats that had nothing to do with it. |
| **Batches share a key for 150 ms, a *period*** | A lease needs two numbers: the first and the last period in which it may have a heartbeat under way. On a sound store a batch aborts nothing. |

**Hedging.** `Hedging` sends up to eight copies of a call, 50 ms apart. Heartbeats and expiry's reads ask for that for 5 s after any failure. A tick asks only once it has failed or been overtaken, because a copy that wins counts as a failure for the clock.

## Choice

The bold rows. A heartbeat that a reply will need still leaves in its request's turn. Any other, a ping's too, leaves at once if the loop has sent no batch for 20 ms, and otherwise waits for the rest of that time. It used to wait 2 ms in either case.
So a loop of idle sessions makes at most 50 transactions a second, where it could make 500.

| | before | after |
|---|---|---|
| Timers for a ping with its heartbeat, by `CostTest` | 1.15 | 0.18 |
| Tasks | 1.09 | 1.26 |
| Bytes allocated | 4,100 | 3,300 |
| Named spans of time in these classes | 32 | 17 |
| Their lines | 1,670 | 1,705 |

We did not time this change alone. `Deadlines` has every span that follows from a timeout, with the values that they had.

**The cost.** On a busy loop the answer to a ping takes up to 20 ms longer, and a dead client's lock may go that much later. A look at a silent client may be 20 ms late.
A lease no longer bounds its heartbeats under way, since the store ends every commit within seconds.

## What we found on the way

- Up to eight loops share a feed, and each numbered its batches from zero under that feed's key. So one loop could abort another's heartbeats. Periods begin at a random number.
- With other timing, a lock went at T + 7.2 s beside a server whose trips lag by 1.4 s, where T + 7 s is stated. If no tick that was sent after a handshake had been confirmed within 1.5 s, the server took that for an outage, and dated the handshake at the present.
  On that server every tick takes 2.8 s or more. It now also allows twice its quickest recent tick (`HeartbeatDateTest.aClientThatDiesAfterItsHandshakeWithALaggingServerLosesItsLock`).

## Wrong guesses

- We expected the code to shrink. What is left is the clients' habits: C's silent batches, kazoo's login, and the order of pongs. Each has a test and an entry.
- We looked for a system call on the common path. The kernel was already asked only about a handshake, or a client that is silent while its calls wait.
