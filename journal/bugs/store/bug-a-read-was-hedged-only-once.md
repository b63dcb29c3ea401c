# A read was hedged only once

2027-01-06 · current

**How it showed.** When the leader's link began to lose large packets, one server answered no read for 7.2 s. A rerun of [that bug's first case](../../experiments/third-round-checks.md#the-repeat-at-118de50a) found it, in one run of four on a crowded machine.

**Cause.** One large frame stops a link, but the node's news still comes, so the link is kept for 3 s. A read that is stuck in it is hedged to another replica. That was tried once.
If no other replica was ready just then, or it sent the read back, the read waited out the 3 s, and its next try could meet the same end on the next link.
In virtual time, with that fault and threads that stall for up to 250 ms, one seed of 40 had a read of 2.7 s. The real run's logs were not kept, so that this was its cause is an inference.

**Fix.** A read whose only attempt is late is hedged again every 150 ms. That seed's longest read now takes 0.2 s, and none of 80 seeds has one of over 0.4 s.

**Cost.** At most one more query every 150 ms for each that is stuck, and never two hedges at once.

**What is left.** In each of seven real runs, two of them with the fix, one server still answered no read for 1.4 to 2.0 s, while writes were stopped for the handover. That is within the limit.
In the one run that we traced, no read of the store took over 0.4 s meanwhile. So the wait is in the server, probably that of a session whose lease is due, and needs a commit.

**Test.** `ClientTest.aReadThatOneNodeNeverGetsGoesToAnotherThatWasNotReadyAtFirst`.
