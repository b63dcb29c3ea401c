# kazoo stopped for good when a server hung up during SASL

2027-01-05 · current

**How it showed.** It was found by reading. kazoo takes a connection that drops during SASL for `AuthFailed`, and never connects again.

**Cause.** A server with no room for another Kerberos login hung up, in the belief that every client would try again. And a stopping server answered a handshake that it had taken, and hung up right behind the answer.

**Fix.** A login that finds no room is offered again every 200 ms. The server hangs up only after the session's timeout, by when kazoo has given up on the silence and gone to another server. A stopping server closes a connection whose handshake
it has not answered. The waiting token is a call in its connection's inbox, so it is within that budget.

A server that dies or stops in the milliseconds between a handshake's answer and the end of the login still stops kazoo, as a ZooKeeper does.

**Tests.** `SaslTest.aLoginThatFindsNoRoomWaitsForIt` and `aStoppingServerAnswersNoHandshakeOnlyToHangUpOnTheLogin`.

**Attempts to break it.** By reading: the timer of a waiting login kept a closed connection's calls in memory for a whole timeout. It is now cancelled (`LoginTest`).
