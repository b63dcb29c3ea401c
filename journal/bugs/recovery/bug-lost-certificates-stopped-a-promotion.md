# Lost certificates stopped a promotion

2027-01-09 · current

**Found by** a model, as a lead that another then reproduced.

**How it showed.** With the primary's `cluster.tls-dir` gone, `promote --primary-is-down` exited with 1. So did `restore --planned-move` without the old store's, and it blamed the backup.

**Cause.** Both look for the other store first. They took its silence for being out of reach, but not a certificate that could not be read.

**Fix.** That counts as out of reach too. A promotion still needs the operator's word and the primary's silence, and a move a store that was stopped or drained.

**Tests.** `StandbyAndPromoteTest` and `OldStoreTest` each have the case, on real processes. Both failed before.

**Cost.** None is known.
