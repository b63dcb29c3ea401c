# Sessions that keep ending starve the writes to their nodes' parent

2027-01-05 · current

**This is open.**

**How it showed.** In virtual time, sessions that each owned a child of one node were closed at a steady rate. With syncs of 50 ms and 33 closes a second, or 5 ms and 330, a `setACL` of the parent got no answer for as long as
that went on, and its client was hung up on. With 10 and 100 closes a second it took a commit or two. Whoever may create there can thus keep an administrator from taking that right away, and a `setData` of the parent starves likewise.

**The cause.** The reply has the parent's Stat, so the write depends on its children. Clients' creates and deletes that abort it are sent to the node's owner and queue with it. Cleanups are not, since no lock may wait for another server's queue.

It takes a third to a fifth of that rate if the closing sessions' own ACLs are being set. Each of their cleanups then [holds the parent's ACL](bug-cleanup-goes-by-a-replaced-acl.md) too, and the holds overlap.

**What could be done.** None of it has been tried.

- Let the store's outcome complete the Stat, as it does a `setData`'s version. The counts of children could be `Count`s, but `pzxid` would need something new, on both stores.
- Send a cleanup's deletes to the parent's owner when it has a mark. Locks would then depend on that server and its backlog.
- For the holds: let a `setACL` wait only for those that are older than itself, or hold a parent only if its own ACL has changed. The first needs that age to go with a forwarded batch. The second lets whoever has ADMIN on many parents abort a cleanup once for each.

**The tests.** `CleanupTest.aStreamOfClosesStarvesNoSetAclOfTheParent` and `norItsSetData` are expected to fail. With holds and ten closes a second, 17 seeds of 20 starve for 3 s, which is too few for such a test.
