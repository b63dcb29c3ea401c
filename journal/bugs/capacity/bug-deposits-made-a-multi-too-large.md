# Deposits made a multi too large

2027-01-11 · current

**Found by** a model, [testing the store's fixes](../../experiments/breaking-the-fixes-of-the-store.md). It was never released.

**How it showed.** Under three recursive watchers, 0.6 took a whole request of creates, such as 129 with paths of 8,000 bytes, or 992 with 1,000. The new code refused 104 and 892, on both stores.

**Cause.** [A deposit](bug-a-full-store-refused-deletes.md) adds the path twice to a transaction, as key and as value. That is up to 2 MB of the 9.9 that the multi and its events may take.

**Fix.** A transaction that is too large only by its deposits goes without them. In the same script, no multi that 0.6 took is refused now.

**Cost.** Those znodes are like the ones that 0.6 made: their deletes are taken, and can grow a full store.

**Test.** `WatchedMultiTest.aWholeRequestOfLongPathsIsCreatedAtOnce`.
