# Large writes passed FoundationDB's throttle, and dead clients' locks stayed

2027-01-09 · current

A model, testing on FoundationDB, had four connections keep setting 1 MB. They went on at about 100 MB a second, while dead clients' locks stayed until T + 14 s.

**Cause.** FoundationDB throttles only by withholding fresh versions. A busy writer starts at the version of its last commit, and asks for none. Ticks and handshakes took all of the throttle, and the store clock took that for an outage.

| Option | Verdict |
|---|---|
| Let ticks past the throttle. | Sessions would age while their clients could not reconnect. |
| Let writers wait for an ordinary version. | The ticks would wait in the same queue. |
| **Let them wait for one of batch priority.** | Chosen. FoundationDB withholds those at a shorter queue than any other. |

**Fix.** After every 100 kB of clients' writes on a loop, one waits for such a version (`Brake`). Heartbeats, deletes and cleanups do not count.

**Cost.** One more trip for each 100 kB. In a cluster that others keep saturated, large writes give way to them.

**Test.** `FoundationDbTrapsTest.aClusterThatIsBehindHoldsALargeWriteBackBeforeAnEssentialOne`.
