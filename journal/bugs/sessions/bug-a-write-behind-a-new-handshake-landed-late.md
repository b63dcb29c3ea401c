# A write behind an abandoned handshake for a new session landed late

2027-01-09 · replaced by [A new session's first write is answered at once](../../decisions/sessions/a-first-write-is-answered-at-once.md)

**Who found it.** We did, by reading, and had made it an exception to *ordered*. It had no test.

**How it showed.** In virtual time, a client sent a write behind its first handshake, and the network held both. It opened a session elsewhere and wrote there. Then the old write arrived, and undid the new one. The Java client on its Netty socket sends so, and ZooKeeper has the same race.

**Cause.** [A resumption](bug-old-write-lands-after-a-reconnect.md) names a session, so it can be fenced and judged. A new session's handshake names nothing, and was never suspect.

**Options.**

| option | fault |
|---|---|
| Hold every new session's writes until its first ping. | Every client's first write would wait for a third of its timeout T. |
| Hang up at a write that was sent ahead of the answer. | A program that writes before it is connected would always get `CONNECTIONLOSS`. |
| Hold every such write until the first ping. | We built that first. A model that tried to break it showed the price for a Java client with TLS that writes at once: 10 s for its first create at T = 30 s, and `CONNECTIONLOSS` for over half of 20 creates that were 100 ms apart. |
| **Hold it until the ping only if the answer was late.** | Chosen. |

**The fix.** A write is ahead if it came before the answer left, or before the kernel had seen that answer acknowledged. Its connection gets a `WriteGate`. That opens at a ping, or once the client's machine has taken the answer within T/8, or a second, of the socket's arrival. A client that has given up has closed its socket, which takes nothing.

**Cost.** Such a write waits for an acknowledgement and 20 ms. Behind a late answer it waits for up to T/3, and a client that goes on sending for a second meanwhile gets `CONNECTIONLOSS` once.

**Still open.** A proxy may dial the server only after its client has given up, and keep the close back. Or it may take the answer, and deliver the write later. The server then gets the same bytes at the same moments as from a live client, so only a wait for every client would stop that. `evenIfTheWholeConnectionWasHeldUp` is expected to fail.

**Tests.** `AbandonedHandshakeTest.aWriteBehindAnAbandonedHandshakeForANewSessionNeverLands` and those after it.
