# A cleanup in many small steps is late on slow disks

2027-01-06 · current

**How it showed.** The simulator's seed 10, once other fixes had shifted its timing. With syncs of 131 ms and then 325 ms, the last of a dead session's 155 or so ephemerals went 8 s after its timeout. Four more sessions that died in that second were late beside it.

**Cause.** That seed shrinks a step to 21 nodes, and every seed shrinks the budget for reads to 1 MB. A step reserves most of that, so it waits for every other cleanup's commit, its own session's included. Eight steps ran one after another, at 0.4 s and more each, and three had to be repeated.
A real server takes 2,000 nodes a step, with 128 MB, and its steps overlap.

**A failed attempt.** We admitted a large step while only a sixteenth of the budget was taken. Four steps then overlapped, but kept conflicting, and the cleanup ended later still. The likely cause is that seed's table of conflicts, which has 128 buckets. We took it out.

**Still open.** We changed neither the seed nor its limits. `SeedsTest.aCleanupInManySmallStepsIsInTimeOnSlowDisks` is expected to fail, and the seed must still keep every other promise.
Left to try: reserving for the paths that a step has, and not for the longest; and finding whether a real table can overflow so.
