# A full backlog refused a new lock's parents

2027-01-09 · current

**Found by** a model, testing the archive. It showed once, while `status` said that locks go on. It also suspected that nothing warns of a stopped archiver.

**Cause.** Two were found by reading, and either gives that. It is not known which the model met.

- Parents had a ration of 1 MB on each server, as in a full store, though this store had room. That is a few thousand nodes.
- If the backlog had also filled the store, nodes without data were admitted only outside the subtrees that grew. None had grown, which was taken to mean that any might have.

**Fix.** In a store with room, the ration begins only at one and a half times the limit, and `status` says so from there on. A backlog of over 1 MB counts as a reason why a store is full. `status` also warns of an archive that is over 10 s behind, as the alert already did.

**Not chosen.** With no ration at all, a flood of empty nodes would reach twice the limit, where every lock is refused.

**Cost.** Such a flood can now use half of the room that locks have in the backlog.

**Tests.** `ArchiveBacklogTest.newLocksGetTheirParentsForAsLongAsTheOperatorIsToldSo` and the two after it.
