# A hard limit read outside the budget

2027-01-05 · replaced by [A quota was set on a glimpse of its subtree](bug-a-quota-was-set-on-a-glimpse-of-its-subtree.md)

Twenty requests of a few bytes, each of which set a hard limit, had a serving loop read 38 MB that no budget counted. One multi of them could hold 8,192 nodes of any size, and any number of sessions could send one. No release had this.

**Cause.** [Who may set a hard limit](../security/bug-a-stranger-limited-a-protected-subtree.md) had come to depend on the nodes that it covers. A batch is weighed by what it prefetches, and those nodes were read only as it was decided. A single create was not weighed at all.

**Fix.** The look through the subtree is part of the prefetch, and a batch that touches `/zookeeper/quota` is weighed again after each round of reads. So a heavy one takes its turn on the bulk loop, like a heavy multi.
The look also ends after 4 MB, so that a single limit is not refused for its weight.

**Cost.** A subtree of over 4 MB takes ADMIN on `/`, as one of over 2,000 nodes does. To raise a hard limit reads as much as to lower it. A multi of limits that outweighs a sixth of the heap gets `BADARGUMENTS`.

**Tests.** `BoundedWorkTest.hardLimitsOnHeavySubtreesTakeTurns` and `aMultiOfThemReadsNoMoreThanAnyOther`; `QuotaTest.aSubtreeThatIsTooHeavyToLookThroughCanStillBeLimited`.
