# Sessions that keep ending starve the writes to their nodes' parent

2027-01-06 · current, but its holds were replaced by [one kind for both sides](../../decisions/sessions/one-kind-of-hold.md)

**How it showed.** In virtual time, sessions that each owned a child of one node were closed at a steady rate. With syncs of 50 ms and 33 closes a second, or 5 ms and 330, a `setACL` of the parent got no answer for as long as
that went on, and its client was hung up on. With 10 and 100 closes a second it took a commit or two. Whoever may create there can thus keep an administrator from taking that right away, and a `setData` of the parent starves likewise.

**The cause.** The reply has the parent's Stat, so the write depends on its children. Clients' creates and deletes that abort it are sent to the node's owner and queue with it. Cleanups are not, since no lock may wait for another server's queue.

It takes a third to a fifth of that rate if the closing sessions' own ACLs are being set. Each of their cleanups then [holds the parent's ACL](../watches/bug-cleanup-goes-by-a-replaced-acl.md) too, and the holds overlap.

Expiries and the reaping of TTL nodes did the same, also to a multi and to a `delete` that had to be refused.

**The fix.** Requests that have lost at a node for half a second place a *hold* on its children (`ChildHolder`). Cleanups and reapings read that key with the parent, and wait until one of those requests has committed.
A `setACL` that waits for cleanups' holds does likewise. No answer rests on a hold. Each transaction gives way only once, a hold is followed by a rest, and a cleanup removes one whose server has died.
An expiry gives way only while it has time to spare before its deadline, and not if it would keep others waiting. Servers of 0.2 ignore holds, so none is placed until the upgrade is confirmed.

**The cost.** One more key is read for each parent in a cleanup or a reaping. No cleanup waits unless a write is starving at its own parent. This is with a client that sets the parent without a pause, and five closes or expiries in each sync:

| Sync | The write's longest wait | A close, without and with the writer | A lock after its timeout, likewise |
|---|---|---|---|
| 5 ms | 0.6 s | 12 and 46 ms | 1.7 and 1.7 s |
| 50 ms | 1.1 s | 71 and 311 ms | 1.8 and 1.8 s |
| 300 ms | 4.2 s | 0.5 and 2.3 s | 2.5 and 3.0 s |

With syncs of 300 ms, a `setACL` or `delete` among expiries has waited 9 s, and one of forty writers for over 10.

**Not chosen.** The store's outcome could complete the Stat, as it does a version. But `pzxid` would need something new on both stores, and a `setACL` would still starve behind holds. And if deletes went to the parent's owner, locks would depend on that server's backlog.

**The tests.** `CleanupTest.aStreamOfClosesStarvesNoSetAclOfTheParent` and `norItsSetData`, and `ParentWriteTest`.

**Still open.** The write and the deletes conflict, so one must wait. Where three commits take up an expiry's spare 2.5 s, it never does, and the write waits for a gap between expiries (`ParentWriteTest.amongExpiriesWhileACommitTakesASecond`, expected to fail).
