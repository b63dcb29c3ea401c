# A planned move took a stalled store for gone

2027-01-10 · current

**Found by** a model, testing the fixes of the data tools.

**How it showed.** A move was taken back, and the old cluster served. Its store was paused while the old file was restored with `--planned-move`. Both clusters then served, and two sessions held one lock. In another run the store answered, but a server had run for under a second, and its session was lost.

**Cause.** Four seconds of silence passed for a store that was taken down. And a server that drains at once leaves no sign, while the comparison with the backup read only nodes.

**Fix.** The move is refused while a silent node of the old store takes connections. The comparison includes the live sessions.

**Cost.** What is left of an old store must be ended, or must answer.

**What stays.** A store that is cut off, or a FoundationDB that is silent, cannot be told from one that is gone, and gets a warning. Watches that an existing session set on so brief a server are not compared.

**Tests.** `OldStoreTest.aStoreThatOnlyStallsIsNotTakenForGone` and `InterruptedRestoreTest.soDoesOneWhoseSessionsAreNoLongerTheStores`.

**One more way.** A model that attacked this fix restored where the old cluster's `cluster.tls-dir` did not exist. The old store could not even be asked, which also passed for gone, and a lock had two holders. Any failure to reach it now leads to the same check of its ports. Only that model's script has shown this, and no test does.
