# A store past its second mark kept locks alive

2027-01-05 · current

**How it showed.** In a review of [the second mark](bug-cleanup-under-a-long-acl-killed-the-store.md), which any client could bring a store to. A stranger then watched an ordinary lock and its ancestors.
Its holder's delete got `QUOTAEXCEEDED`, and neither a close nor an expiry removed it. A watch that came and went did as well. So did other nodes of the same dead client that had to wait.

**Cause.** Each watch's history got the rest of the path, so that the events outweighed the node. The frugal attempt depended on who subscribed, so any new watch aborted it.
And a step that found no room tried again at once, for ever, with its place, its budget and the nodes behind it.

**Fix.**

- A frugal history leaves the path to the feed, which makes a watch cost 20 bytes. A transaction may leave a quarter more than it frees, and a session's end 2 kB more.
- After a conflict, the frugal attempt first logs for every watch that could exist.
- A cleanup passes over the nodes that find no room, and then tries one of them each second, behind all other cleanups. The reaper leaves such a node to its next pass.

**Cost.** If every node of a store that is past its second mark is deleted at once, its data can reach two thirds of the heap.

**Still open.** Past the second mark these still wait for old events to go, or get `QUOTAEXCEEDED`:

- a watched node whose parent's ACL or path has more than a few hundred bytes, since the parent's event needs a copy;
- one that has watches on some ten ancestors, if its path is short for its depth.

A dead client's first few nodes go all the same, unless that ACL has over 2 kB. To take all such deletes would let whoever may create double the store's data, which is the crash that the mark prevents.
A higher mark or a rate for small deletes only moves the limit, since an attacker's can be small too. An event that refers to the ACL in the parent itself would end it, but every `setACL` and delete would then have to keep the old one.

**Tests.** `OverfullStoreTest`, whose `aDeadClientsLockGoesUnderTheLongestAcl` is expected to fail.
