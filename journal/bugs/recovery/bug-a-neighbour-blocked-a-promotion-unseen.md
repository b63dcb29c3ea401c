# A neighbour on FoundationDB blocked a promotion, and nothing said so beforehand

2027-01-09 · current

**Found by** the model that [let a standby pass over bare headers](bug-standby-fills-up-or-is-blocked.md).

**How it showed.** Somebody began to use a standby's FoundationDB after `standby` had started. `promote` then refused to raise that cluster's version, in the middle of the disaster.

**Cause.** Only a jump of the version looked for neighbours.

**Fix.** `status` looks too, and names a key. On FoundationDB it now also says if the standby does not match its primary. It costs that command a connection to FoundationDB.
To jump far enough at the start would not last, since a tree's ceiling rises faster than FoundationDB's version. To jump in spite of the neighbour would stall it, and take years from its zxids.

**Test.** `FoundationDbStandbyTest.theStatusNamesANeighbourThatWouldBlockThePromotion`.
