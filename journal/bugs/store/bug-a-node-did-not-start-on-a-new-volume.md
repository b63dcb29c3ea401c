# A store node did not start on a volume of its own

2027-01-09 · current

**Found by** a model, testing the built-in store of 0.4 with default sizes.

**How it showed.** With a `lost+found` in `store.dir`, every node exited with "Is a directory". A new store of one node said that its identity was corrupt. Nodes with under 1 GB of heap skip the warm-up, so no test of ours had met the first.

**Cause.** The store took every name in its directory for its own. The warm-up opened each, and a lone node took any for the remains of a store.

**Fix.** A disk lists no folders. And `StoreFiles` says which names are the store's, for the warm-up, the identity and the logs.

**Why not only the first.** Reading on showed the same mistake with plain files. A `.keep` made a new lone node call itself corrupt. An operator's `order.log.000000000001.bak` ended a node with a `NumberFormatException`, and any `notes.draft` was deleted at the start.
A lone node that has logs or checkpoints and no identity still refuses.

**Cost.** None.

**Tests.** `FileDiskTest.theFoldersOfANewVolumeAreNotAmongItsFiles` and `DamagedDiskTest.filesOfOthersAreLeftAloneOnANewDiskAndOnAUsedOne`.
