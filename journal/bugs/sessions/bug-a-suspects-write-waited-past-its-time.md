# A suspect's write waited past its time

2027-01-10 · current

**Who found it.** The simulator, in a seed whose timing another change had shifted.

**How it showed.** A write of Node.js behind a suspect handshake waited 13 s for its refusal, at T = 18 s. The gate allows T/2.

**The cause.** The gate decides only when its connection is flushed. Each call of that client put off both its ping and the server's next look.

**The fix.** The gate sets a timer.

**Test.** `AbandonedHandshakeTest.aSuspectThatNeverPingsWaitsForHalfItsTimeoutAtMost`.
