# A client with a saved password could not write

2027-01-05 · replaced by [A saved password gets no exception](../../decisions/clients/no-exception-for-saved-passwords.md)

**How it showed.** It was the cost of [holding the writes behind a suspect handshake](../sessions/bug-old-write-lands-after-a-reconnect.md), and never released. An application that had saved its session's id and first password waited T/3 for its first write after a restart.
A hand-written client that never pings was hung up on, every time. ZooKeeper serves both at once.

**Cause.** Such a handshake is byte for byte one that its client gave up on before it had had a reply. We first exempted only the first handshake to show no zxid. That was no hole, since a client that gives up on one shows none in its next either. But it served only one restart.

**Fix.** The requests differ, though the handshakes do not. Only the Java client writes before it is answered, and it counts its xids across connections. So an abandoned write has a lower xid than any request of its client's later connections, while a new process begins at 1 again.
A connection that showed no zxid saves its first xid in the session's state before it answers a request. A later one that begins no lower is not an old one, and writes at once. That covers clients whose xids begin again, and those whose xids go on.

A suspect that misses its ping now gets `CONNECTIONLOSS` with a zxid of this connection, where it was just hung up on. So its next try gets through.

**Cost.** Four bytes in each session's state, from format 0.3 on. One more commit before the first reply to a client that resumes with no zxid. Sessions that were loaded, or opened before an upgrade from 0.2 was confirmed, have no such number and still wait.

**Attempts to break it.** If the client's next connection asked nothing, no xid was saved, and the old write happened. The session's own next read would show it. But it undid another session's write, after the reconnect that should have settled it.
So a handshake with no zxid now marks the state until its connection has told its first xid, and the next such handshake stays suspect if it finds that mark. A client with the first password that resumes twice
and asks nothing in between sends the same frames, so its write waits for a ping, or is refused once.

Every stock client takes each new password. kazoo and Node.js begin their xids again, but like Go they send nothing before the answer, so none of their writes is behind an abandoned handshake. Java and C go on counting.

**Still open.** Xids order only the connections of one process. If a process gives up on a handshake with no zxid, and another then takes its session over, the old write still happens if it arrives after that handshake's answer.
Those are the frames of a client that resumes twice and writes each time, so one of the two must lose. `SavedPasswordTest.aWriteThatAnEarlierProcessGaveUpDoesNotHappenEither` is expected to fail.
The same goes for the second of two such handshakes of a client that has asked nothing since, if the first has told its xid. Refusing every repeated handshake would close both, and keep a client with a saved password from writing for good.

From its second resume on, a client with the first password and no zxid must wait for the answer before it sends a write, or ping. A handshake with an old password and an outdated zxid that is not zero still waits for a ping.

- If the connection in between answered a request, no fix is possible. `AbandonedHandshakeTest.norOneThatArrivesAfterItsHandshakeWasAnswered` has the same frames at the same times, and its write must not happen.
- If it answered none, the write would be safe. To know that, every reconnect would have to commit once more before its first reply, just when a lost server's clients all come at once. `SavedPasswordTest.evenIfItAskedNothingOnItsLastConnection` is expected to fail.

We also thought of waiting a few seconds for the real client to come back, and of trusting TCP's acknowledgement of the answer. A client that is cut off does not come back, and a proxy acknowledges anything.

**Tests.** `SavedPasswordTest`.
