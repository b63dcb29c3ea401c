# A store past its second mark kept locks alive

2027-01-05 · current

**How it showed.** In a review of [the second mark](bug-cleanup-under-a-long-acl-killed-the-store.md), which any client could bring a store to. A stranger then watched an ordinary lock and its ancestors.
Its holder's delete got `QUOTAEXCEEDED`, and neither a close nor an expiry removed it. A watch that came and went did as well. So did other nodes of the same dead client that had to wait.

**Cause.** Each watch's history got the rest of the path, so that the events outweighed the node. The frugal attempt depended on who subscribed, so any new watch aborted it.
And a step that found no room tried again at once, for ever, with its place, its budget and the nodes behind it.

**The first fix** made a watch cost 20 bytes, let a transaction leave a quarter more than it frees, and had a cleanup pass over the nodes that found no room. That left three things which could outweigh a node:
a copy of its parent's ACL, a second copy of its path, and a history for each watched ancestor. Such deletes still got `QUOTAEXCEEDED`, and a lock under an ACL of over 2 kB stayed.
To take them anyway would let whoever may create double the store's data. A higher mark or a rate only moves the limit, and to pad each node by the worst case would cost ordinary trees too.

**The fix** removes all three from the frugal attempt, so that a delete leaves less than it frees, whoever watches it.

- It writes no history. One key says how far the shared feed has such changes, and `CatchUp` and `LogCompaction` read that stretch of the feed as well.
- A delete and its parent's change share one row, and so one path (`ChangeFeeds.appendFrugally`).
- A parent *lends* an ACL of over 128 bytes. The event has the hash, and its reader finds the ACL in the node. A `setACL` or a delete that takes it out of there moves it to `LongAcls`, which costs no more than it frees (`EventAcls`).

**Cost.** Three new forms, all of the format 0.3. Until that is confirmed, only the first fix applies. Each catch-up reads one more key, and after a store has been that full it reads the shared feed of that time.
To delete a node that has had children, or to replace its ACL, takes one more trip to the store if that ACL has over 128 bytes. If every node of such a store is deleted at once, its data can reach two thirds of the heap.

**Attempts to break it.** Twelve random runs of 350 steps mixed frugal and ordinary deletes with new ACLs, parents that were deleted and made again, and trimming. A connected watcher and one that kept being away each got exactly the events that the ACLs allowed, and no stored ACL was left over.

**Tests.** `OverfullStoreTest`, above all `aDeadClientsLockGoesUnderTheLongestAcl`, `everyDeleteIsTakenAndLeavesLessThanItFrees` and `aLentAclStillJudgesAWatcherThatWasAway`.
