# A drain stopped kazoo in its login

2027-01-09 · current

**How it showed.** It was a known issue, which a model, testing the stock clients, showed with the real kazoo: SIGTERM between two steps of SASL gave `AUTH_FAILED`, and the client stopped for good.

**The cause.** A retiring connection took no further step, and hung up. kazoo takes that for a wrong password.

**The fix.** A connection is retired only when such a login has ended (`Departure`). If the server offers SASL and the client has sent nothing since its handshake, it gets a second to begin.
A connection whose password has been withdrawn is still retired at once.

**The cost.** Up to that second of a drain. A crash still stops kazoo, and so does a login that outlasts the drain.

**The test.** `SaslTest.aStoppingServerLetsALoginEnd`, which was expected to fail.
