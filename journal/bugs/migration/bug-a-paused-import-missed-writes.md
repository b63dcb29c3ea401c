# A paused import cut over without acknowledged writes

2027-01-09 · current

**Found by** a model, testing the operator's tools of 0.4.

**How it showed.** After `Safe to stop ZooKeeper`, the leader's machine froze with the import on it. The operator started the stopped follower, two members served, and later all were stopped. The import woke and cut over with none of their 100 writes, and with a held lock free.

**Cause.** What it knew had no age. Only a look that *found* a quorum of the others ended it, so no look at all counted as no quorum. And one quick answer of a leader that had just woken ended any doubt.

**Fix.** Over 3 s without a look at the members counts as if they had served. A leader of the same epoch ends that doubt only by a commit more than 2 s later, or by answering for 15 s, since one that has been replaced can do neither. The same now goes for a gap in the leader's own answers.
The time is the longer of the monotonic and the wall clock's, since the first stands still in a suspend. The cut-over takes one last look.

**Cost.** An import that is paused for 2 s or more after ZooKeeper has stopped, as by its own collector, now refuses, and the ensemble must be started again. A zxid in the cut-over file still stands in for what it could not see.

**Tests.** The last four of `LastWriteTest`.
