# A flood of sessions with a few watches each filled the store

2027-01-05 · current

**How it showed.** A client with no permissions opened sessions, set nine watches in each, and hung up. After 33 s a store of 500 MB was full, and after 52 s its data took 78% of the heap.

**Cause.** [Abandoned watches stay charged](bug-abandoned-watches-filled-the-store.md), but a share of up to a dozen was given back at once, and even a full store takes those.

**Fix.** Such shares are counted apart, for their session's timeout and 20 s more. While they take half the budget for watches, connections that came during the flood can add none.
The same flood then took the store to three quarters of its mark at most, and every lock was granted.
To charge them to the budget itself would have been simpler, but a full budget also turns away sessions that reconnect, and those would expire.

**Cost.** During a flood, an honest client that has just connected gets `QUOTAEXCEEDED` for a new watch. It keeps those that it has, and older connections notice nothing.

**What is left.** The sessions themselves are not counted. Each takes some hundreds of bytes for its timeout.

**Test.** `MemoryBudgetTest.aFloodOfAbandonedSessionsCannotFillTheStoreWithAFewWatchesEach`.
