# Long paths go late on FoundationDB

2027-01-06 · current

**How it shows.** [A run of the first cases on FoundationDB](../../experiments/third-round-checks.md#on-foundationdb) had a dead client's lock go late beside 6 and 24 MB of paths. At `b77e4d4f`, on six cores at a load of 130 to 160, it went at T + 5.6 and 6.5 s beside 20,000 paths of 300 bytes,
and at T + 4.9 and 6.5 s beside 3,000 of 8,000. At a load of 56 an earlier commit was in time. We have no run on a quiet machine.

**Cause.** A session's nodes go in the order of their paths, and this lock comes last, so all the others must be read and cleared in 3.5 s. FoundationDB's one process, compiled with little optimisation, used 40 to 70% of a shared core for the whole of each cleanup.
So it seems to be the store's rate, about 6 MB of the longest paths a second. We did not profile it.

**Still open,** and no fix has been tried. To delete the lock first would not do, since the promise is for every ephemeral.
`CleanupMemoryTest.aLockGoesInTimeBehindMegabytesOfPathsOnASlowStore` is expected to fail. It stands in for FoundationDB by a store that scans at that rate.
