# Stopping a server expired a live client

2027-01-05 · current

**How it showed.** A Java client with some seconds of pipelined requests lost its session and its lock when its server got SIGTERM. After kill -9 it kept them.

**Cause.** A retiring connection dropped every frame, pings included, but went on answering. When its lease ran out it fell silent and stayed open. The client
waited 2T/3 more, which is just when its session was due.

**Fix.** A retiring connection still takes no new call, but every frame counts as a sign of life, and pings are answered. So it answers all that it has taken, and then closes. There is no cost.

**Test.** `DrainTest.aClientIsStillHeardWhileALongPipelineIsAnsweredToItsEnd`.

**Attempts to break it.** A second reading found no way to.
