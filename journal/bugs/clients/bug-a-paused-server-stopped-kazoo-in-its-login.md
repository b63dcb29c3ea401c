# A paused server stopped kazoo in its login

2027-01-06 · current

A tester of the clients found this. When a server was paused for 3 s, the kazoo clients that were logging in just then got `AuthFailedError`, and never connected again. Version 0.2 has it too.

**Cause.** After such an absence the step of SASL may be of any age, so it renews no lease, and its reply waits for a ping. kazoo sends none during its login. The server then hung up, to leave it time to move, and kazoo takes a hang-up there for a refusal.

**Fix.** The server leaves such a connection open for the session's lifetime. kazoo times out by itself before that, and tries again. That alone left a quarter of the failures, since the session can expire first. The connection then stops serving, but stays open as long.

**An attack on that fix** found that it cost Java clients their locks, 4 to 7 of 40, since they too now waited for their own timeout. So only a login whose steps are numbered from one is left waiting, as kazoo's always are, and Java's only in a new session.
In those runs the welcome itself had left after the pause. A step of a login is no older than the frame that it answers, so such a one is now fresh, and is answered.

**Cost.** A hand-written client that sends a step before it is welcomed, and dies during such a pause, keeps its locks for that much longer.

**Tests.** `SaslTest.aServerThatWasPausedDuringALoginDoesNotHangUpOnIt` and the next three.

## Still open

A server that is stopped hangs up on a login too, for one or two in 3,300. No server that dies can avoid that. `SaslTest.aStoppingServerLetsALoginEnd` is expected to fail.

A welcome that was handed to the link just before the pause, and left after it, looks old. kazoo with one address then waits out its session: 5 of 40 did so in one run of six, where they used to stop for good.
