# Eight watchers made a multi too large, and nine did not

2027-01-09 · current

**Found by** a model, testing requests near the limits of size.

**How it showed.** ZooKeeper's shell could not `deleteall` 1,000 nodes that eight caches watched. Its multi of 97 kB got `BADARGUMENTS`. With nine caches it passed.

**Cause.** Up to eight subscribers each get two rows of their own for a change, with its path and ACL. More share one entry. So the rows of eight passed a transaction's 9.9 MB.

**Fix.** Once a transaction's events have taken a fifth of its room, the rest are shared.

**Failed attempts.** We first decided a refused request again, with all its events shared. `StrangersTest` showed that a multi of 40,000 sets under 24 watchers then allocated 517 MB, where 200 are allowed.
Sharing in mid-transaction still took 374 MB, since that multi now committed. One of 60,000 took 235 MB to refuse. So a transaction of over 25,000 events is not rescued.

**Cost.** Every server reads the shared part of such a transaction's events. A multi of over 25,000 events can still be refused at the stated limit under a few watchers, and pass under many.

**Test.** `WatchedMultiTest`.
