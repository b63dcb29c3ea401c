# A paused server stopped kazoo in its login

2027-01-06 · current

A tester of the clients found this. When a server was paused for 3 s, the kazoo clients that were logging in just then got `AuthFailedError`, and never connected again. Version 0.2 has it too.

**Cause.** After such an absence the step of SASL may be of any age, so it renews no lease, and its reply waits for a ping. kazoo sends none during its login. The server then hung up, to leave it time to move, and kazoo takes a hang-up there for a refusal.

**Fix.** The server leaves such a connection open for the session's lifetime. kazoo times out by itself before that, and tries again. That alone left a quarter of the failures, since the session can expire first. The connection then stops serving, but stays open as long.

**Cost.** A Java client in the same place now moves after its own two thirds of a timeout, not after a third.

**Tests.** `SaslTest.aServerThatWasPausedDuringALoginDoesNotHangUpOnIt` and the next.
