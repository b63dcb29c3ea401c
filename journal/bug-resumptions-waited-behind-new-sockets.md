# Resumptions waited behind new sockets, or found no descriptor

2027-01-09 · current

**Who found it.** We did, [at full size](failures-at-the-peak.md#at-full-size), and a model that [flooded a server](bug-a-handshake-behind-a-flood-kept-a-lock.md).

**How it showed.** When a server died and the others were out of descriptors, 7,138 of 60,000 live sessions expired. And behind a flood from its own address, as through a proxy, a handshake was read only after its session was due.

**Cause.** A port decided before it had read anything. A full one closed each new socket, and a loop took one host's sockets in order.

**The fix.**

- A socket that has waited for 50 ms is peeked at, and gets a line of its own if it names a session (`Intake`). To look when it is accepted would be too soon, since the handshake comes just after that.
- A full port borrows up to 128 descriptors, for a second each. A resumption on one counts as a heartbeat, and is hung up on. The same goes for an address that is at its limit.
- For 3 s after it was full, a port's last tenth takes no new session. A standing reserve would have cost every cluster that capacity, and none short of a whole server's share would do.

**Cost.** Up to 128 fewer clients for each server, and a timer for each socket.

**Still open.** A client with no room is not served, and Java and Curator give a session up by themselves after about a timeout. Under TLS the first bytes show nothing, and a flood can name sessions too. So three tests of `SocketFloodTest` are still expected to fail. The run at full size was not repeated.

**Tests.** `IntakeTest`, and `SocketFloodTest.soDoesOneForWhichNoServerHasRoom` and `aScarcePlaceGoesToAResumptionAndToNoNewSession`.
