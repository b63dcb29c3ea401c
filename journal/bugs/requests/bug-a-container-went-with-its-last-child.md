# A container went together with its last child

2027-01-10 · current

**Who found it.** A model that checked a record of clients' requests against the promises.

**How it showed.** A container had a TTL child, and an ordinary child that was deleted one grace before the TTL ended. 59 of 1,000 such containers went a few zxids after the TTL child, though the grace was 10 s.

**Cause.** The reaper's visits share a transaction. The container's visit found its old candidate in the read view, and no children in the transaction. It did not see the new candidate that the child's visit had just left.

**Fix.** A visit leaves a container alone if its transaction has reaped one of its children. It does not remove the candidate either, since that is now the new one. The child's visit has decided whether the container gets a grace, or ends a chain.

**Cost.** None.

**Test.** `ReapingTest.aContainerWhoseOldGraceEndsAsItsLastChildIsReapedGetsANewOne`.
