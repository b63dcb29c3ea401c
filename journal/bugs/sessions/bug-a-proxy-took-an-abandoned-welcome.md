# A proxy took the welcome of a client that had given up

2027-01-09 · replaced by [A new session's first write is answered at once](../../decisions/sessions/a-first-write-is-answered-at-once.md)

**Who found it.** We had [left it open](bug-a-write-behind-a-new-handshake-landed-late.md).

**How it showed.** In virtual time, a first handshake and the write behind it were held up whole, as by a proxy that dials late. The write undid one that the same client had made meanwhile.

**Cause.** A write that was sent ahead of its welcome went on once TCP had acknowledged that welcome promptly. A proxy acknowledges for a client that is long gone.

**The fix.** That is now enough only on a link with TLS, whose handshake needs the client itself. Any other such write waits for the first ping. Only Java on its Netty socket writes so, and it needs that socket only for TLS.

**Cost.** Java with Netty, but without TLS as far as the server, waits up to a third of its timeout for a write that it makes before it is connected. If it keeps sending it gets `CONNECTIONLOSS` once. No design avoids that: until its ping, the server gets the same bytes at the same moments as from the proxy.

**Still open.** A proxy may pass the handshake on at once, and hold only the write. That looks like any client's first write after its welcome, up to that client's first ping. To stop it, every session's first write would have to wait so long, and every busy or C client's would fail.
With TLS, a client may also give up in the moment between its TLS handshake and the write's commit.

**Tests.** `AbandonedHandshakeTest.evenIfTheWholeConnectionWasHeldUp`. `aWriteThatAProxyHasPartedFromItsHandshakeNeverLands` and `aNewClientThatWritesBehindAPromptHandshakeNeedsNoPing` are expected to fail.
