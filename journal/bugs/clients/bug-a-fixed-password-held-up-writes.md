# A fixed password held up a stock client's writes

2027-01-06 · current

**How it showed.** A tester of the operator's tools restarted a server twice under an idle kazoo client, before the upgrade was confirmed. Its next write took 10 s, and twelve asynchronous ones failed. Version 0.2 serves them at once.

**Cause.** A ping does not raise a client's zxid, and such a session's password cannot change. So nothing showed that the handshake was newer than the last connection, and it was [suspect](../sessions/bug-old-write-lands-after-a-reconnect.md).

**A failed attempt.** For those sessions we let `WriteGate` go by the library. Go and Node.js have a shorter handshake, and kazoo's xids begin again at 1, which Java's cannot once it has had a reply. None of the three sends anything before it is answered.
That served them at once. But it could not help Java, and it let through the late write of any other client that sends early and looks like one of them. A write that undoes a newer one is worse than one that waits, so we took it out.

**Still open.** The idle client sends the frames of `AbandonedHandshakeTest.withAFixedPasswordALateWriteIsDroppedToo`, whose write must not happen. So `butAClientThatWasIdleThroughTwoReconnectsWritesAtOnce` is expected to fail.
