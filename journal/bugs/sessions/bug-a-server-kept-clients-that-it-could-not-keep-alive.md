# A server kept clients that it could not keep alive

2027-01-09 · current

**Who found it.** Two models testing 0.4, one with a recorded history under faults and one with the stock clients.

**How it showed.** In each case live clients lost their sessions and locks, while another server was serving. T is a session's timeout.

| fault | lost |
|---|---|
| A pause of 3 s, beside one hung server, T = 10 s | 16 to 22 of 240 Java clients |
| A pause of 7 s, and then one of another server, T = 18 s | 21 to 32 of 240. This is the likely cause of [21 expiries that were never traced](../../experiments/checking-the-promises-of-0.4.md#the-runs). |
| A cut of 3 to 4 s, T = 8 s | 2 to 15 of 20 Node.js clients |
| Two servers of three cut off together, T = 30 s | All 10 Node.js clients |
| A server that starts without the store, T = 15 s | All 12 Go and Node.js clients that tried it |

**Cause.** Three mechanisms each had a fixed time, and none looked at the session's deadline.

- After [an absence](../../decisions/sessions/stale-frames.md) a server waited 5 s for a fresh frame. But a client whose ping was stale sends the next at 2T/3, just as it gives up.
- A server without the store kept its clients if [most servers](bug-a-cut-off-zone-kept-its-clients.md) had none either, or if it knew of none. One that has it is enough to expire everybody.
- A handshake waited for 20 s.

All three counted on the client leaving by itself. Node.js never does, Go waits 20T/3 in a handshake, and the others leave with time for one handshake only.

**Options.**

| option | why, or why not |
|---|---|
| Hang up on all at any loss of the store, as ZooKeeper does without a quorum. | Each failover of the store would suspend every Curator client. |
| Count a server as isolated unless all others say that they are out. | A dead server beside a real outage would have every handshake closed at once. kazoo doubles its pauses, and would sleep through the store's return. And 6 s are too late for T under 10 s. |
| Answer every stale ping under a heartbeat that is dated back. | The answer promises T from the ping's sending, which may be at the absence's end, and a dead client's date must be near its start. Both hold only for the first 3.5 s, and there it is done. |
| Put the age of the last tick into a server's report, to ask sooner. | Every slow sync would have all servers ask each other. It gains only for T under 10 s. |
| **Go by each session's own deadline.** | Chosen. |

**The fix.** `HangUpRule` closes a connection 2T/3 - 1 s after its last heartbeat, if this server cannot give it another: its frames are stale, its heartbeat is stuck while sessions age, or the server has no store.
That leaves T/3 + 2.5 s, for a silent next server and two pauses. A stale ping is hung up on at once if the next one would be too late.

A server keeps its clients past that only if each other server says that it is out too. It cannot ask one that has joined since, so even then it hangs up on Go and Node.js, as late as the others leave by themselves.
Their resumptions wait half a second at a server without the store, or as long as a connection does if all servers are out. Those of other clients wait T/8 in the first T after the loss, and T/3 at a server that has never had the store.

**Failed attempts.** With hang-ups alone, a pause of 3 s cost every connection at T = 10 s, and `ContentionTest` rightly failed. So a stale frame from the first 3.5 s now gets a heartbeat, with the earliest date under which it may be answered. That is at most 2 s late, as a fresh frame's may be.
The rule also first went by the last verdict on a connection, and hung up on clients whose fresh ping had just come.
At first all those waited T/3, and a dead server counted as a silent one. A model that tried to break the fix lost sessions both ways: with three of four servers cut off, and with kazoo in an outage of 65 s beside a killed server. Now a server that refuses connections counts as out.

**Cost.** In an outage of the whole store, Node.js now loses its connection like the others, and a silent server makes all lose theirs a second sooner. kazoo then fails a few more rounds, so it takes a shorter outage for its pause to outgrow its timeout.

**What no server can mend.** It does nothing while it is paused, and its hang-up does not cross a cut. It also takes 2.5 s to tell a cut from a failover. With T under 10 s that may leave time for a sound next server, but not for a hung one.

**Tests.** `HangUpTest`, in which each kind of fault failed before. On real processes none of the five cases above now loses a session, in one run each.
