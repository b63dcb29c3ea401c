# Two defects at the seams planted nothing

2027-01-10 · current

**How it showed.** In a whole run of the tests, `SeamDefectsTest.aWriterMissesANewWatcher` and `aSessionLeavesItsWatches` failed, because none of 100 seeds broke their promises.

**Cause.** They drop conflicts and clears in the spaces `D` and `C`. [Subscribers had moved to their node's group](../../decisions/watches/subscribers-beside-their-node.md), so the defects no longer touched them. The checks had not gone blind: the search for leftovers reads the whole store.

**Fix.** `StoreDefects` counts the items `y` and `z` of a node as `D` and `C`. All 23 defects are caught again, with the same seeds and promises. To add `n` to the two defects would have been shorter, but they would then have been caught for breaking nodes. `aWriteMissesAChangeToItsNode` also leaves subscribers alone again.

**Also seen in that run,** which shared 32 cores at a load of 200:

- All seven cases of `HttpServerTest` ran out of their 20 s. They use real sockets, but run with their module at the lowest priority, where that JVM got 124 s of CPU in 1,001 s. At a load of 62 they passed in 4 s. We changed nothing. If it happens on a machine of its own, `bin/test` should run the class as it does `ScratchClusterTest`.
- Two cases of `ExpiryClockTest` failed on an unfinished branch, every time, and pass now. We tried other seeds. After three outages of 3 s, a lock went a median of 1.6 s late, and 2.006 s late in 2 of 80 runs. The test allows 2 s, so a change of timing can fail it, as it did with 2.005 s. For a server that turns slow just as sessions fall due, 15 s are allowed. Over 400 seeds the last of 9,600 locks went after 14.8 s at worst, and after more than 14 s in three. On that branch it was 15.2 s, with the test's own seed, and more than 14 s in six. So both tests pass by timing, and the tail reaches the promise's limit. We did not find what makes it so long.

## The fixed seeds missed a rare path

Every change of timing changes what a seed does. At a2dec9be the first 120 seeds kept every promise, but none of them lost two disks at once, which `SeedsTest` demands. Seeds 128 and 142 do, and pass. The test now runs the first 150, with the same assertions.
