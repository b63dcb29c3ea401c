# A load took scattered jobs for times or ids

2027-01-10 · current

**Found by** the model that wrote [the rules](../../decisions/operations/a-copy-has-its-counter-from-the-start.md#a-dump-without-a-counter). It was a known issue.

**How it showed.** A dump was filtered to some jobs, without their queue's line. If their numbers were over a billion, or over 100,000 after a digit, the load raised no counter and said nothing. New jobs then sorted first.

**Cause.** Only names in a row, or close together, were taken for jobs.

**Fix.** Two more kinds of evidence put a parent in doubt, if all its numbers are under 2^31. The load then refuses, and prints the line to add.

- A name ends in exactly ten digits that are no time. A line of a real dump has its ctime, and a time lies within a year of that.
- Random ids would all end so low with a chance of under 1 in 100,000, and the names are not all times or dates.

**Cost.** A dump of padded serial numbers without their parent's `nextSequence` is now refused too, until that is added.

**What no rule can mend.** `job-1500000123`, on a line with only a path, is both a job of an old queue and a second in 2017. The two dumps have the same bytes. One needs a raise by 1.5 billion, which ruins the other's parent. To refuse both would refuse every dump of times that a person writes. A few ids and a few jobs after a digit are alike in the same way.

**Tests.** In `DumpCountersTest`, `scatteredJobsOfAPriorityQueueAreInDoubt` and the next. `evenOnLinesThatHaveOnlyTheirPaths` is expected to fail.
