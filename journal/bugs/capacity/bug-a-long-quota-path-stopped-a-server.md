# One write with a long quota path stopped a server

2027-01-09 · current

**Found by** a model, testing the servers' guards on 0.4.

**How it showed.** A `setData` or `create` of `/zookeeper/quota/<12,000 bytes>/zookeeper_limits` with a hard limit made the server exit. No node had to exist, and the client needed no right. A retry stopped the next server.

**Cause.** To weigh a hard limit's look at its subtree, the prefetch walks that subtree, and it ran before anything had checked the path. Every other read goes through `ReadView.site`, which knows that no node can be at such a path. The walk made its keys directly, the store's contract threw at their size, and any exception on a loop ends the process.

**Fix.** `QuotaLedger.hardLimitedBy` names no subtree that could not have a quota: its path must be valid, and have at most 256 characters. It goes by the decoded path, since 3,310 bytes that are not UTF-8 become three times as many.

**Elsewhere.** We sent every operation with paths just under and over four limits, in three spellings and at eight places in the tree, alone and in multis. Only the two places with `zookeeper_limits` failed.

**Since then,** [no transaction walks a subtree](bug-a-quota-was-set-on-a-glimpse-of-its-subtree.md), and [such an exception ends only its connection](bug-one-multi-exhausted-the-heap.md).

**Cost.** None.

**Test.** `PathLimitsTest`.
