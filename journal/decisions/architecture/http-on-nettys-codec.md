# HTTP on Netty's codec

2027-01-09 · current

**The problem.** The HTTP port was the JDK's server behind a relay of our own, which [kept idle connections from shutting probes out](../../bugs/operations/bug-idle-connections-failed-the-probes.md).
The relay could not help with what the server counted by itself, so [abandoned requests still made probes fail](../../bugs/operations/bug-abandoned-requests-fail-the-probes.md). A key manager of our own existed only because that server keeps one TLS context for life.

**The options.**

| Option | Outcome |
|---|---|
| Keep the relay, and close the inner exchange when the outer connection breaks | Not tried. The JDK's server gives no handle on an exchange that no handler has yet. |
| The frames of our `Network`, with its guards | Not tried. Its links carry frames with a length, and its loops must not share a thread with a slow scrape. |
| **Netty's HTTP codec, on one thread of its own** | Chosen. Netty is already there. |

A handler is now a function from a request to a response, and runs on a virtual thread. The rule for a full port stays: the address with the most connections loses its oldest. A new certificate is a new context for the next connection.

**Measured,** once each, with `signalbox dev` on a crowded machine. For 30 s one address sent `GET /metrics` and reset the connection, about 200 times a second. Another probed `/live` four times a second, and waited 1 s.

| | Probes that failed |
|---|---|
| 0.5 | 86 of 117 |
| Netty's codec | 0 of 112 |

The inner port on loopback is gone, and with it the way for a local process to fill it. The code is no shorter: about 300 lines took the place of about 350.

**A wrong guess.** A connection reads only when it has no request under way. I took one `read()` to last until a whole request had come, but Netty's `FlowControlHandler` counts a read that brought nothing as done.
So HTTPS stalled after its handshake, and so would any request that came in two packets. The tests on plain sockets passed, and those with a browser and with TLS on real processes did not. `HttpServerTest` now sends a request in pieces.
