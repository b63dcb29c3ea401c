# An overwrite replaced the jobs of a queue that was made anew

2027-01-10 · current

**Found by** a model, testing the fixes of the data tools.

**How it showed.** A queue was deleted, and its producer made it again. A load of its dump listed 50 jobs as differing, and pointed to `--overwrite`. That replaced the data of all 50 new jobs.

**Cause.** A node of the same name was taken for the same node.

**Fix.** A node whose name is below its parent's counter, or one under it, gets other data only if it has the original's ctime, or was created between the original's ctime and mtime, as a copy is that has fallen behind. A queue that was made anew is younger than both. Any other is listed as taken, and the command exits with 3.

**Cost.** `--overwrite` does not undo a client's change to a copied job. Delete that job first.

**A second fix.** A copy into another queue still overwrote a job that was made between the original's ctime and mtime, or in the same millisecond, as by one multi. Such a job and a copy that has fallen behind have the same keys, so no rule can tell them apart. A copy that kept its original's ctime would still meet the second case. Now only the original is overwritten, which has its path and its ctime. So `cp --overwrite` no longer refreshes a copied job: it lists it as taken.

**What stays.** An old job's children that the new one lacks are created under it.

**Tests.** `TreeCommandsTest.theJobsOfAQueueThatWasMadeAnewAreNeverOverwritten`, `butTheJobItselfIs` and `aJobOfAnotherQueueIsNeverOverwritten`.
