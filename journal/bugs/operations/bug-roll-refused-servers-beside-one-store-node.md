# `roll` refused to upgrade servers beside a store of one node

2027-01-10 · current

**How it showed.** A model, testing the day's fixes, had one store node and three servers of 0.6 on other machines. `roll --only server` said that clients would not be served, and `may-stop` said no for good.

**Cause.** A server of 0.6 does not say which store node is in its process, so [it may have any](bug-may-stop-said-yes-without-evidence.md). The only copy is always needed, so that doubt never ended.

**Fix.** Doubt counts only where waiting can end it, so not with one copy. That is what 0.6 does.

**Not chosen.** To doubt only the servers on the store node's machine would still refuse every local cluster of 0.6. A store node's report has no start time or process id to compare with a server's.

**Left.** A `combined` node of 0.6 that has the only copy, beside other servers, is restarted without `--allow-outage`, as in 0.6. `RollRulesTest.aCombinedNodeThatDoesNotSaySoIsHeldIfItHasTheOnlyCopy` is expected to fail.

**Test.** `RollRulesTest.besideTheOnlyStoreNodeJustTheServerThatNamesItIsHeld`.
