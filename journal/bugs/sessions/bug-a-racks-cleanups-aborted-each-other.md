# A lost rack's cleanups aborted each other

2027-01-05 · current

**How it showed.** With syncs of 500 ms, the last few sessions of [a lost rack](bug-lost-rack-was-late-on-slow-disks.md) went at T + 5.2 to 5.9 s. In virtual time, on the built-in store, 100 of its 3,000 cleanups
met a conflict, although no two share a key.

**The cause.** The resolver finds false conflicts. A rack is read at once and then makes half a million writes, which is two for each bucket of eight. One bucket in a thousand overflowed, and a cleanup looks into
over a hundred. That caused 99 of the 100.

**The fix.** The largest table has buckets of sixteen. That leaves one or two conflicts for a rack, and often none. On real processes with syncs of 500 ms, the last ephemeral was then seen at T + 3.6 to 4.4 s in six runs.

**The cost.** The leader's table takes 32 MB in place of 16, on heaps of 1 GB or more. A write moves two cache lines of it in place of one. We have not measured that.

**What was left.** Those one or two were keys whose hashes are equal in all the 36 bits that a header held. With syncs of 500 ms, one such conflict can be enough to miss the deadline:

| Step | Takes |
|---|---|
| The slack, which a lease needs | 1.5 s |
| The next tick, since ticks come with syncs | up to 0.5 s |
| A commit that is sent as a sync begins, and aborts | 1.5 s in virtual time, 1.6 to 1.8 s on real processes |
| The second commit | the same again |

That makes T + 4.5 to 5.6 s, with no time in any queue. A commit is then slower than the second for which the deadline is promised.

**The second fix** removes the conflict. In the format 0.3 a header has one more byte of each hash, which the resolver keeps in an array beside its table. A hash without it, from a client that has not heard of the format yet, is equal to any.
By calculation a rack now meets such a conflict once in over a hundred times. No optimistic store can rule them out, and the table shows that a cleanup which needs two commits of 1.7 s cannot be in time.

It makes headers up to a fifth longer, and the leader's table 4 MB larger. A write moves one more cache line. We have not measured that.

**The tests.** `ResolverTest.theCleanupsOfALostRackDoNotConflictWithEachOther` and `footprintsOfBothFormatsConflict`. `CleanupDeadlineTest.aCleanupThatMeetsAConflictGoesInTime` shows that two commits of a second do fit, and `evenOnTheSlowestDisks` is expected to fail.

**Attempts to break it.** By reading, the fine byte hides no true conflict: a write replaces an earlier one only if it is equal to all that the earlier one was, and only the leader judges, so versions cannot disagree.
