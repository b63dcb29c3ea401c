# Stopping a node

2027-01-04 · current

## Problem

A node could only crash. That is safe, and it stays the only way to end: nothing is saved or closed. But a planned
restart then cost what a failure does. A store node's Raft logs (*lanes*) waited for an election. All of a server's
clients arrived at the other servers at once, each not knowing whether its last write had happened.

## Options

A store node can hand its lanes over before it goes. We compared that with a kill, with one client committing in a loop,
in simulated time, while the leader's node goes. There were five stops of each kind.

| the node is | lanes | the slowest commit, ms | commits that did not succeed |
|---|---|---|---|
| killed | 1 | 352 to 400 | 4 |
| killed | 3 | 399 to 613 | 2 |
| handed over | 1 | 2 to 3 | 0 |
| handed over | 3 | 2, and once 102 | 0 |

For a server, the protocol cannot tell a client to go elsewhere. All that a server chooses is when to hang up.

| option | consequence |
|---|---|
| Close when the connection is idle. | A busy one never is. |
| Close after the requests that are under way. | Requests that were read but not begun get no answer, though they could have. |
| **Hear nothing more, answer what was heard, and close.** | A request that loses its connection has had no effect. |

## Choice

**A store node** that gets SIGTERM reports that it is stopping, waits until it sees every lane under another leader, and
lingers for 250 ms to answer what it had taken. After a restart it is ready only when it has caught up, because a
restarted node [needs both its peers](../store/rejoin.md). When another node is out, it warns but does not refuse to stop, since
whoever sent SIGTERM sends SIGKILL next.

**A server** hears nothing more, and that includes pings. Hearing a ping after dropping a piece of a watch list would
end that list early. As it is, the session sees a prefix of what was sent. That is what a crash gives it, so the
promises need no new argument.

Connections take their turns evenly over `server.drain-time`, but at least 100 a second on each event loop, so that a
few clients do not make a stop slow. The server leaves the list of members at once, and forwards even its own clients'
contended writes.

`RollingRestartTest` restarts three store nodes and three servers under 30 Java clients, and no session may expire. Each
client sets a node with the version that it expects, so a write that failed but happened would show. By hand,
`chaos --connect` held every promise through a rolling restart of three hosts with TLS between them. The main job, with
9,000 sessions and 1,000 writes a second, went through one with no expiry and no wrong answer: 14,232 connections
closed, and 35 requests of 403,000 were lost with them.

## Wrong guesses

We expected the store's handover to need a new message. It did not, because a leader already gives its lane away when
its own node reports an obstacle, and no such node is chosen. "Stopping" is just one more obstacle.

A connection at first closed only when it had nothing left to send. In that last run two drains of three ran out of
time, on a starved machine, and we went looking. An event for a silent client waits for a heartbeat that never comes, so
one dead client could hold a drain to its limit. Now only replies are waited for, since the next server has the events.
