# A container went without its grace

2027-01-09 · current

**Found by** two models, one checking a record of 0.4 under faults and one testing its request path.

**How it showed.** With `container.grace=60s`, a container went about a second after its last child if that was a TTL node. So did one whose plain child a client had just deleted, when a container beside that was reaped.

**Cause.** So that [a chain of containers](../../decisions/sessions/containers-and-ttl.md) has its grace only once, the reaper makes a parent due at once. It did so after any child, and its candidate replaced one whose grace was still running.

**Fix.** Only a reaped container hurries its parent, and only if no grace is running there. The parent then gets a whole grace.

**The first fix leaked containers.** It left the parent's grace to the candidate that any delete of a child leaves. But the same transaction may drop the parent's earlier candidate, and that comes last. The container then stayed for good, and `ReapingComparisonTest` failed in one run of two. The reaper again writes the candidate itself, in every case.

**Not chosen.** To conflict on the parent's candidate. Every delete under a busy lock directory would then abort the reaper. So a client's delete that commits between the reaper's read and its commit can still lose its grace.

**Cost.** One more read for the reaper, where a container's parent is one too.

**Tests.** `ReapingTest.aContainerWhoseLastChildRanOutHasItsGrace`, `aChainDoesNotCutShortTheGraceOfAClientsDelete` and `aContainerGoesThoughItsLastChildRunsOutJustAsAnEarlierGraceEnds`.

## Two children at once

A model, testing that fix, let a lease and an inner container fall due together. Neither reaper saw the other's candidate, and the one without a grace could be written last: 19 of 200 parents went early in `ReapingTest`.
The grace is now skipped only for a parent's only child, and that conflicts with a new candidate. So a parent of several containers that go together has one more grace.
