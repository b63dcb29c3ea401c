# Other sessions' large cleanups delayed a lock of one node

2027-01-05 · current

**How it showed.** Beside 300 dead sessions of 2,000 ephemerals each, a single lock went at T + 10 s.

**The cause.** The `ReadBudget` was first come, first served, and the large terminations also held the expirer's places for as long as they took.

**The fix.** The budget goes by `Urgency`: sessions with few nodes, then those with many, the smallest first, and then what owns nothing. The later ones leave a part of the budget free, so a lock
waits for none of their commits. An urgency that has nothing under way goes first, so none starves. A termination that proves large gives its place back.

**The cost.** Large cleanups have seven eighths of the budget.

**The test.** `CleanupDeadlineTest.aSmallCleanupDoesNotWaitForLargeOnes`.
