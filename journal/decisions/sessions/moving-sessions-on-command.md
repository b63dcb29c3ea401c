# Moving sessions on command

2027-01-08 · current

## Problem

[Shedding](shedding.md) was on by default, on the belief that a reconnect costs a client next to nothing. It is so only for the clients that we had tried.
ClickHouse never resumes a session, kazoo drops its watches, and Curator gives up a leadership. ZooKeeper never closes a healthy connection, so nobody's
client has had to be good at it. A tester saw 70 of 300 idle connections closed in 20 s, and a fresh cluster's only client cut off in 3 of 3 cold starts. On separate
machines 10,186 connections were closed in two minutes with no fault in force.

It also made restarts worse. With three servers, the "median" of a server's two peers was the lower. So beside one quick peer and one that was
still cold, a healthy server took itself for starved, and half of what it shed landed on the cold one.

Yet a rolling restart does leave the last server empty, and at full load the others cannot carry that.

## Options

| Option | Verdict | Why |
|---|---|---|
| Shed only clients that are known to resume | dropped | It is one more guess at a client's kind, and a kazoo that resumes still drops its watches. |
| The command works out who closes how many, and servers obey | dropped | It would be a second copy of the pacing, of the shares, and of the judgement that clients have nowhere to go. |
| A key in the store that turns rebalancing on | dropped | A command that is killed would leave it on, unless it had a date, and every tick would have to read it. |
| **The command asks each server once a second, and a request lapses after 4 s** | chosen | The same `Balancer` runs as for the switch. Nothing is stored, and Ctrl-C ends it. |
| Delete the switch, and starvation with it | dropped | It is the only cure for a bad machine: the write p99 there fell from 254 ms to 70. |

These were weighed on paper. Only the chosen one was built.

## Choice

`server.rebalance` is false. `signalbox rebalance` goes over the port between servers, so it needs the nodes' certificate. A server of 0.3 answers that
inquiry with its ordinary report, and is listed as too old.

A request differs from the switch only in when shedding begins: at once, at 1.07 times the share, whatever earlier rounds did, and never for starvation.
Four changes serve both.

- Of two peers in the middle, the slower is the usual one (`BalancerTest`).
- A round pauses as soon as no server with room is well. It used to look only at its start.
- A round that shed too few to be judged is judged together with the next. Ten clients that know one address are now disconnected under 25 times in all. By the old rule it would have been once a second for twelve rounds.
- A loop reports when it has looked at all its sessions and must spare them all, so that the command can say so and end.

`RebalancingTest` checks in virtual time that the summary's counts are the clients' own, from 13 sessions to 1,503.

On real processes (one run, three shared cores), 300 idle sessions on one server of two or three lost no connection in 20 s. Then `fleet` ran 1,200 sessions at 600 writes a second, and a third server was started.

| Sessions before | After | Closed, by the command | Connections lost, by the clients | Requests lost | Sessions expired | Wrong answers |
|---|---|---|---|---|---|---|
| 606, 596, 0 | 420, 420, 362 | 976 | 976 | 11 | 0 | 0 |

It took about a minute. The machine was too crowded to tell what it cost in latency. A move that lands on the other full server is wasted, so each arrival cost 2.7.

We read every other place where a server closes a connection. Each has a cause in that connection or in the server: a drain, the loss of the store, a
malformed or oversized frame, silence or deafness for a session's timeout, frames that waited out a pause, a write whose outcome is lost, a session that has moved or ended, a server that has fallen behind its change feed, and want of memory.

## Wrong guesses

- We rounded the level at which shedding stops up to a whole session. For about a hundred sessions that put it above the level at which it begins, and a server began empty rounds until it had none left.
- We first blamed that on the limit of twelve rounds, and made it two minutes of shedding. That did not cure it. It stayed, because rounds now end early when a taker lags.
- A server that is paused for 129 ms in every 130 is "starved", so we took it for one that nobody would shed onto. Twelve sessions went all the same. A test of that needs a slow trip to the store.

## Limits

One empty server among twenty stays empty: the others have 1.05 times their share, and each arrival would cost nineteen reconnects. A lock that is a plain ephemeral is not spared.
