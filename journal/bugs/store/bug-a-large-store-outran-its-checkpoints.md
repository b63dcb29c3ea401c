# A large store filled its order log before its checkpoint ended

2027-01-08 · current

**How it showed.** On paper, before the first run with 30 million znodes. Their checkpoint has 11 GB, which at the least pace of 32 MB a second takes 350 s. A quiet store [carries](../../decisions/store/one-sync-for-a-commit.md) up to 1 MB a second in its order log, and all writes stop once that has 256 MB.
A small model of that in virtual time stalled a write for 850 ms.

**Cause.** A checkpoint's pace followed only the log of sections.

**Fix.** It also follows the order log, so that a whole checkpoint takes a third of that log's room. That alone would have written 200 MB a second for a load of 1 MB. So a store with over 2 GB of data also carries less, in proportion: 130 kB a second at 16 GB.

**Test.** `LargeDataTest`.
