# One history got two verdicts

2027-01-05 · current

**How it showed.** `SlowHardwareTest` failed now and then. Every promise had held, but the test's checker counted 649 cleanups in time, and `chaos --check` counted 645 in the same file.

**The cause.** Slow disks excuse no late cleanup, but the checker had to be told which faults those were. The command told it and the test did not.
Their counts differed only if a cleanup fell in a gap between two slow commits.

**The fix.** Such a fault says so in its name, so a saved history's verdict depends on the file alone. The test's own checker is stricter for it.

**The test.** `SessionPromisesTest.commitsOfUnderASecondExcuseNoLateCleanupUnlessSomethingIsDown` no longer tells the checker anything, and fails without the fix.
