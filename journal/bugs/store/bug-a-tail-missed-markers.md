# A tail missed markers

2027-01-09 · current

[A review of the store](../../experiments/closing-review-of-the-store.md#a-last-reading) found that a tail got only a log's first 1,000 markers, or 256 kB of them, and missed the others even after those were cleared. Servers write only a handful, so no client was harmed.

**Cause.** The cursor read one page, and the follower kept no more.

**Fix.** Both take all. To refuse the write of one marker too many would need a read in every commit.

**Cost.** Only the writers now bound how many a follower holds, as on FoundationDB.

**Test.** `TailContract.noMarkerIsMissedAmongVeryMany`, on every store.
