# Quotas are counted before a store opens

2027-01-08 · current

**The problem.** An import, a restore and a standby wrote a quota's nodes and left its counters to [the recount](quotas.md). That begins only once servers serve. So [for some seconds](../../experiments/breaking-the-standby.md#what-stays) every subtree counted as empty,
just when all clients come back and make their nodes. An operator's `limit --bytes` is a rate, and has no such count.

## Options

We built only the last.

| Option | Verdict |
|---|---|
| Servers hold or refuse a write under a hard limit that has no count yet. | One more state for every write, and a refusal would be as wrong. |
| Carry the counters in backups and in the stream. | Files of 0.3 and of ZooKeeper lack them. |
| Count every quota just before the opening. | Exact, but a promotion and the last step of `import --follow` would read millions of nodes while nobody is served. |
| **Count after the first copy, and add each later change.** | Chosen: `LoadedQuotas`. The holder of the import lock is the only writer, so its count is exact, and its transactions already happen once. |

Our first plan was to add up the nodes as the first copy writes them. But a quota's node can come after its subtree, and writing it clears the counters.

## What it costs

A load reads each subtree that has a quota once more. A standby counts a new quota as it arrives, but gives up after 32 steps of 1,024 reads: a client that kept setting quotas on a large subtree could otherwise hold it back for ever.
Such a quota is counted by whoever next takes the lock, at the latest the promotion. We did not time either.

**The tests.** `QuotaTest.aHardLimitHoldsFromTheFirstMomentOfARestoredStore`, `LoadTest.updatesCountAgainstOldQuotasAndNewOnes` and `PromotionTest.aHardLimitHoldsFromTheFirstMoment`. All found a count of zero before.
