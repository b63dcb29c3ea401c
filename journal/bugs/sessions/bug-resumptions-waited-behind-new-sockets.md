# Resumptions waited behind new sockets, or found no descriptor

2027-01-09 · current

**Who found it.** We did, [at full size](../../measurements/failures-at-the-peak.md#at-full-size), and a model that [flooded a server](bug-a-handshake-behind-a-flood-kept-a-lock.md).

**How it showed.** When a server died and the others were out of descriptors, 7,138 of 60,000 live sessions expired. And behind a flood from its own address, as through a proxy, a handshake was read only after its session was due.

**Cause.** A port decided before it had read anything. A full one closed each new socket, and a loop took one host's sockets in order.

**The fix.**

- A socket that has waited for 50 ms is peeked at, and gets a line of its own if it names a session (`Intake`). To look when it is accepted would be too soon, since the handshake comes just after that.
- For 3 s after it was full, a port's last tenth takes no new session. A standing reserve would have cost every cluster that capacity, and none short of a whole server's share would do.

**A part that we undid.** A full port borrowed up to 128 descriptors, and counted a resumption as a heartbeat before it hung up. A model that tried to break that got two holders of a Curator lock, twice in two runs. Curator gives its session up a timeout after its connection ended, and that session now lived for another. Its new session [took the old node for its own](bug-a-client-was-told-expired-before-its-nodes-were-gone.md). The code is in `fc1f939d`.
By reading, handshakes that a client abandons for a whole timeout can do the same, as in 0.4.

**Cost.** A timer for each socket.

**Still open.** A client for which no server has room still expires. Under TLS the first bytes show nothing, and a flood can name sessions too. So three tests of `SocketFloodTest` are still expected to fail. The run at full size was not repeated.

**Tests.** `IntakeTest`, and `SocketFloodTest.aScarcePlaceGoesToAResumptionAndToNoNewSession`.
