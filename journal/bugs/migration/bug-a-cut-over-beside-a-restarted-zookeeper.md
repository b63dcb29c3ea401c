# A following import cut over beside a ZooKeeper that had been started again

2027-01-06 · current

A tester of the operator's tools killed a standalone ZooKeeper, let its supervisor start it again, and made the cut-over file. The import exited with 0, and both services gave out the same lock.

**Cause.** It looked for an open log or an election port. ZooKeeper opens its log at its first write, a client that resumes writes nothing, and a server that stands alone has no election port.

**Fix.** `LocalServer` also knows a server by its command line: either of ZooKeeper's main classes, with a configuration or arguments that name this `dataDir`. The cut-over waits for it to end, and a plain import watches it and warns.

Stopping ZooKeeper for good remains the operator's step. Nothing shows that a supervisor is about to start it, nor that another program has an idle one inside it.

**Test.** `ActivityTest.oneThatHasStartedAgainIsNoticedAndHoldsUpACutOver`.
