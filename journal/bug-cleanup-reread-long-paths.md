# A cleanup read long paths a hundred times over

2027-01-05 · current

**How it showed.** To delete 3,000 ephemerals with paths of 8 kB, a server read 2,395 MB, and the session's lock went at T + 12 to 18 s.

**The cause.** `EphemeralDeleter` listed 2,000 paths for every step, and kept the 13 that fitted.

**The fix.** A page is at most twice as long as the last step was.

**The test.** `CleanupMemoryTest.longPathsAreReadOnlyAFewTimesEach`.
