# The Go client got an unknown error after a lost answer

2027-01-06 · current

**How it showed.** A tester of the stock clients lost the answer to one handshake of a busy Go client. Its next `Unlock` failed with "unknown error", on which no recipe tries again.

**Cause.** The next handshake was [suspect](../sessions/bug-old-write-lands-after-a-reconnect.md), so the write waited for a ping. A client that goes on sending was taken never to ping, and refused after a second with `CONNECTIONLOSS`, for which that library has no name. But Go pings on a ticker.

**Fix.** A client with Go's handshake gets half a timeout for its first ping.

**Cost.** The Node.js client has the same handshake, so a busy one waits as long for its refusal.

**Test.** `AbandonedHandshakeTest.aBusyGoClientThatMissedAnAnswerGetsItsWriteThrough`.
