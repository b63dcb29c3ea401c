# Stopping a node

**The problem.** A node could only crash. That is safe, and stays the only way to end: nothing is saved or closed. But a planned
restart then cost what a failure does. A store node's lanes waited for an election, and all of a server's clients
arrived at the others at once, each not knowing whether its last write had happened.

## A store node

We expected to need a new message. We did not: a leader already gives its lane away when its own node reports an obstacle, and no
such node is chosen. So a node that gets SIGTERM reports the obstacle "stopping", waits until it sees every lane under another
leader, and lingers 250 ms to answer what it had taken.

One client committing in a loop, in simulated time, while the leader's node goes. Five stops each:

| | lanes | the slowest commit, ms | commits that did not succeed |
|---|---|---|---|
| killed | 1 | 352 to 400 | 4 |
| killed | 3 | 399 to 613 | 2 |
| handed over | 1 | 2 to 3 | 0 |
| handed over | 3 | 2, and once 102 | 0 |

It is ready again only when it has caught up, because a restarted node [needs both its peers](rejoin.md). It does not refuse to stop
when another node is out: whoever sent SIGTERM sends SIGKILL next. It warns.

## A server

The protocol cannot tell a client to go elsewhere. All that a server chooses is when to hang up.

| option | |
|---|---|
| Close when the connection is idle | A busy one never is. |
| Close after the current step | Calls that were read but not begun get no answer, though they could have. |
| **Hear nothing more, answer what was heard, close** | A request that loses its connection has had no effect. |

"Nothing more" includes pings. Hearing a ping after dropping a piece of a watch list would end that list early. As it is, the
session sees a prefix of what was sent, which is what a crash gives it, so the promises need no new argument.

Connections take their turns evenly over `server.drain-time`, but at least 100 a second on each loop, so that a few clients do
not make a stop slow. The server leaves the list of members at once, and forwards even its own clients' contended writes.

`RollingRestartTest` restarts three store nodes and three servers under 30 Java clients. No session may expire. Each client
sets a node with the version that it expects, so a write that failed but happened would show. By hand, `chaos --connect` held
every promise through a rolling restart of three hosts with TLS between them. And `fleet`, with 9,000 sessions and 1,000
writes a second, went through one with no expiry and no wrong answer: 14,232 connections closed, and 35 requests of 403,000 were lost with them.

**What we got wrong.** A connection first closed only when its outbox was empty. In that run two drains of three ran out of time,
on a starved machine, and we went looking. An event for a silent client waits for a lease that is never renewed, so one dead client
could hold a drain to its limit. Now only replies are waited for: the next server has the events.
