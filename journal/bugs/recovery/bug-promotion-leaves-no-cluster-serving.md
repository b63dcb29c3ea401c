# A promotion stopped the primary, and then could not finish

2027-01-09 · current

A model, testing the standby, set a node that [had been skipped](bug-standby-skips-writes.md). The standby repeated its complaint for ever. `promote` stopped the primary for good and then failed, so neither cluster served.

**Cause.** The one final step came first, and nothing ever compared the copy with its original. One exception meant both "try again" and "the data are wrong".

| How to compare while the primary serves | Verdict |
|---|---|
| Take a backup, hold the standby at its zxid, and compare digests. | The standby stands still for two whole scans, which under load can cost it its backlog. A digest names no node. |
| Scan both, and compare what changed meanwhile after the stop. | Under load that is most of the tree, while nobody serves. |
| **Read 32,768 nodes of the primary at one version, halt the standby exactly there, and read the same.** | Chosen. It follows on between the rounds. |

Only the last was built. A missing node shows in its parent's count of children. No walk meets a node that has outlived its parent, so the stores' counts of nodes are compared too.

**Fix.** `Handover` catches up and compares, and only then stops the primary. That stop is tentative until the last changes have been applied and compared. To settle it and to take it back are conflicting transactions of the *primary*, since it is the standby's store that may be gone.
`Contradiction` is a checked exception. It is stored under the lock, since a tree that another command is changing only seems to contradict. `status` shows it, `promote` refuses it, and `standby` copies again.
A promotion now holds the standby's lock for long while the primary serves. So its ids are negative, and `standby` waits for such a holder, and takes the lock back if that shows no life.

**A wrong guess.** Over a link that was slow by 2 s, our first version had not ended after 150 s. It might have committed the stop and nothing after it. It now refuses a primary whose look takes over 2.5 s.

**Cost.** A planned promotion reads both trees: 2 s for 100,000 nodes on four busy cores, and 22 s for 160,000 with 500 ms added to each sync of the standby (one run each). It no longer ends if the standby is slower than the writers.

**Test.** `CheckedPromotionTest`. The simulator's `--readers` compares under load and faults, and fails on a false alarm too.
