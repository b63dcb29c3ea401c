# A cleanup read long paths a hundred times over

2027-01-05 · current

**How it showed.** To delete 3,000 ephemerals with paths of 8 kB, a server read 2,395 MB, and the session's lock went at T + 12 to 18 s.

**The cause.** `EphemeralDeleter` listed 2,000 paths for every step, and kept the 13 that fitted.

**The fix.** A page is at most twice as long as the last step was.

**Attempts to break it.** Long paths after short ones, in runs, or alternating with them were read at most six times each, and nodes with the longest ACLs once. But with syncs of 250 ms, 24 MB of paths still went at T + 6.7 to 9.3 s in virtual time.
A slow store got 50 steps a second, which is enough for short paths, and a step has only a dozen long ones. It now gets the 200 that a quick store makes, as far as the `ReadBudget` allows. Others then feel a large cleanup on slow disks more, and for a shorter time.

**The tests.** `CleanupMemoryTest.longPathsAreReadOnlyAFewTimesEach` and `CleanupDeadlineTest.soDoLongPathsOnSlowDisks`.
