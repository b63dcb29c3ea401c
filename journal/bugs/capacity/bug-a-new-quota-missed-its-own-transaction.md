# A new quota did not count the writes just ahead of it

2027-01-09 · current

**Found by** a model, testing the core of 0.4.

**How it showed.** One pipeline deleted 50 children and then set a hard limit of 10 nodes. The empty subtree counted as 51, and creates got `QUOTAEXCEEDED` until the recount, 0.1 to 0.4 s later. With creates ahead of it, a full subtree took more.

**Cause.** A new quota's counters start at what the transaction *reads*. The writes ahead of it were in the same transaction, and were held against no quota since there was none yet.

**Fix.** The start also has what the transaction does to that subtree. If the quota replaces another in that transaction, what was already noted for that one is left out, or it would count twice.

**Cost.** One pass over the transaction's nodes for each new quota.

**Tests.** `QuotaTest.aNewQuotaCountsWhatWasSentAheadOfIt`. `aQuotaThatAMultiMakesAnewCountsItsOtherStepsOnce` passed before, and guards against the double count.
