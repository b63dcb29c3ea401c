# A new quota misses writes that are under way

2027-01-09 · current

**Found by** two models, testing real processes with one server on a slow link. It is **open**, and came too late for an attempt.

**How it showed.** Creates that were sent after a new quota's reply reached 420 nodes under a hard limit of 400, or were refused at 380. Another run counted 573 nodes of 973.

**Cause, by reading.** `QuotaLedger` conflicts on the limits [only if its version is not fresh](bug-a-write-passed-a-new-quota.md). A fresh attempt can read before the quota exists, and commit after its recount. The background recount mends a small subtree, but perhaps never a large and busy one.

**A fix to try.** Conflict on the limits when fresh too. Cleanups must be exempt, and a client that keeps changing quotas must not starve writers.

**Test.** `NewQuotaRaceTest` is expected to fail.
