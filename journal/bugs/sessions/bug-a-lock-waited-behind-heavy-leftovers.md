# A lock waited behind heavy leftovers

2027-01-09 · current

**Who found it.** Models that tried to break earlier fixes. We had [called it capacity](../../decisions/sessions/deadlines-within-a-capacity.md).

**How it showed.** In virtual time, with a shrunken budget and commits of 1 s, a lock went 45 s after its timeout behind 3,000 dead sessions of its own host with 10 kB each. On a store that reads 6 MB a second, one went 17.5 s after, behind its own session's 24 MB of paths.

**Cause.** One host's sessions went in the order in which they were due, and one session's nodes in the order of their paths.

**Options.** To delete without reading a node's data would by our estimate gain a factor of six, which is too little there, and quotas need its length. A key for the length would change the format. No order makes all of it fit: 24 MB take 4 s only to list, and 3.5 s are left once a session is due. So the order has to put locks first.

**The fix.** A host has turns apart for sessions whose first node is small, and for those whose first node is watched (`CleanupQueue`). A session's paths of over 500 characters go in a second pass, and the first skips all that share such a prefix unread (`EphemeralDeleter`). Both locks now go within 5 s.

**Cost.** Two more small reads for each dead owner, before it is due. Long paths with distinct beginnings are listed twice.

**Still open.** The heavy nodes themselves go as late as before. So does a lock among thousands that look just like it.

**Tests.** `CleanupDeadlineTest.evenIfThatStrangerIsOnTheHoldersHost` and `andHoldsTheSameDataIfSomebodyWaitsForTheLock`, and `CleanupMemoryTest.aLockGoesInTimeBehindMegabytesOfPathsOnASlowStore`.
