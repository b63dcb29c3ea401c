# A planned move took a stalled store for gone

2027-01-10 · current

**Found by** a model, testing the fixes of the data tools.

**How it showed.** A move was taken back, and the old cluster served. Its store was paused while the old file was restored with `--planned-move`. Both clusters then served, and two sessions held one lock. In another run the store answered, but a server had run for under a second, and its session was lost.

**Cause.** Four seconds of silence passed for a store that was taken down. And a server that drains at once leaves no sign, while the comparison with the backup read only nodes.

**Fix.** The move is refused while a silent node of the old store takes connections. The comparison includes the live sessions.

**Cost.** What is left of an old store must be ended, or must answer.

**What stays.** Watches that an existing session set on so brief a server are not compared.

**Tests.** `OldStoreTest.aStoreThatOnlyStallsIsNotTakenForGone` and `InterruptedRestoreTest.soDoesOneWhoseSessionsAreNoLongerTheStores`.

**One more way.** A model that attacked this fix restored where the old cluster's `cluster.tls-dir` did not exist. The old store could not even be asked, which also passed for gone, and a lock had two holders. Any failure to reach it now leads to the same check of its ports. Only that model's script has shown this, and no test does.

## A store that is cut off

A store that was cut off, or a FoundationDB that was silent, only got a warning. Nothing on the new side can tell it from one that is gone, so the move is now refused unless every node or coordinator refuses connections, or the operator gives `--old-store-is-stopped`. A forced promotion asks for the same word.

**Cost.** A move between networks that cannot reach each other needs that option, as does one from a FoundationDB whose cluster file is not on this machine.

**What stays.** A firewall that rejects connections looks like a store that has ended, and so does this machine's loopback if the old store was on another's. To ask for the word even then would add it to every move in place.

**Test.** `OldStoreTest.norIsOneThatIsCutOffWithoutTheOperatorsWord`. A silent FoundationDB has none.
