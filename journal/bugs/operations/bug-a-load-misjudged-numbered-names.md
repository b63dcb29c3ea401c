# A load refused its own dump, and missed a priority queue

2027-01-10 · current

**Found by** a model, testing the fixes of the data tools.

**How it showed.** An unedited dump of `/orders/order-0004711000` was refused, which no release had done. And a load of only the jobs of Curator's priority queue left its counter behind them, so that 121 creates failed with `NODEEXISTS`.

**Cause.** No dump has its top's parent, so none says how far that has counted. After a prefix that ends in a digit, only names in a row passed for jobs, and two priorities never are.

**Fix.** The top of a dump is loaded, with a warning and no raise if it is in doubt. A parent's numbered children are also judged together: [all low, or all close](../../decisions/operations/a-copy-has-its-counter-from-the-start.md#a-dump-without-a-counter). Numbers past 2^31 are never in doubt.

**Not chosen.** A field on each line that says whether its name is sequential. It would end all guessing, but 0.6 refuses a field that it does not know.

**What stays.** One job that is loaded alone, over 100,000 above its queue's counter, does not raise that.

**Tests.** `TreeTest.aDumpOfANodeThatIsNamedByAnIdLoadsAsItIs` and `DumpCountersTest.jobsOfAPriorityQueueAreKnownTogether`.
