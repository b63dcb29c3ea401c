# An import dropped quotas that were past the limits

2027-01-10 · current

**Found by** a model, testing the operator's tools.

**How it showed.** ZooKeeper enforced 10,021 hard quotas, one of them on a path of 300 characters. The import succeeded, and that one and those after the first 10,000 bound nothing.

**Cause.** Only clients' writes were refused at those two limits.

**Fix.** An import refuses such a tree before it writes anything, and a following one looks again after each round. A backup of a store that has such nodes is still restored.

**Test.** `LoadTest.aQuotaThatWouldBindNothingIsNamed`.
