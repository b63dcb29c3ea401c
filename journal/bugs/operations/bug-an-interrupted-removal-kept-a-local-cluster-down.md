# An interrupted removal kept a local cluster down

2027-01-06 · current

A tester of the operator's tools found this. `local remove` was interrupted, the store finished the removal, and the cluster was stopped. `local up` then failed, and `local remove` found no store to ask.

**Cause.** The node was still in the cluster's plan. It ended at once, as a removed node does, and `up` took that for a failure and stopped all the others.

**Fix.** `up` passes over such a node, and says that `local remove` forgets it.

**Test.** `ResizingTest.aClusterStartsAgainWithoutANodeThatIsStillInItsPlan`.
