# `status` believed the one node that was cut off

2027-01-05 · current

**How it showed.** While writes went on, `status` exited with 1 and said that the store was not serving. Only the node that was cut off had answered it in time. That is the verdict on which an operator reaches for `force-rejoin`.

**Cause.** It took a node that it could not reach, and that no answering node heard, for a dead one. The same happens whenever it is run inside a zone that is cut off.

**Fix.** A node that refuses the connection is not running, but silence proves nothing. If a quorum of the voters is silent, it says that it could not tell, and exits with 4.

**Cost.** It also exits with 4, where it did with 1, if most voters are frozen or their machines are off. From where it stands those look the same.

**Tests.** `OperatorTest.aNodeThatIsCutOffWithTheOperatorDoesNotSpeakForTheStore`, and `StatusTest`.

**Attempts to break it.** A zone that is cut off often loses its routes or its name server too. A link then fails at once, which was taken for a refusal. Links now tell the two apart: `OperatorTest.norDoesOneWhoseZoneHasLostItsRoutes` and `NettyNetworkTest.oneThatHasNoRouteSaysSoFirst`.
A firewall that answers with a refusal still looks like a node that is not running.

**Not explained.** Once, at a load of 200 on 32 cores, `status` did not exit with 0 for 60 s after an empty disk. Its output and the nodes' logs were not kept, and the same seed passed later.
