# One flipped bit and a force gave an empty tree

2027-01-09 · current

**Found by** a model, testing the core.

**How it showed.** One node was lost, and the other two each had a flipped bit near the end of their order logs. After `force-rejoin` the store served, with no node in its tree. Had the logs been cut off at that byte, it would have kept all before.

**Cause.** A damaged order log was set aside whole, since a peer would refill it. No peer did. The store had no checkpoint yet, so an empty log made it look new, and the force overrode the rule that a store with sections is not.

**Fix.** The committed entries before the damage are written to the new log, which then counts like one that has lost its end. And no force takes effect while no order log reaches as far as the data.

**The first fix made a new bug.** Its guard asked only whether every log was empty. A second model damaged the logs *before* the checkpoints. The salvaged part passed the guard, the store went on from there, and both survivors then stopped and asked to be wiped. The guard now also looks for a partition whose every copy is later than the logs, and a force waits until the nodes have loaded.

**Cost.** None in a sound store.

**Tests.** `ForcedPrefixTest.damagedOrderLogsKeepWhatCameBeforeTheDamage` and the two after it.
