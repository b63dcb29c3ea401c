# A disk past its high-water mark still filled

2027-01-05 · current

**How it showed.** A store that had grown to its mark died in its next checkpoint. With one node down, the others died of the log that they kept for it.

**Cause.** The mark was a fixed 512 MB. Data that is only in the log needs room a second time, and nothing was given up as the disk filled.

**Fix.** `Room` counts what the next checkpoint will add as spent. At twice the mark a node keeps no log for peers and no spare files, and checkpoints early. A checkpoint or a copy that does not fit waits.
With about 100 MB left the node logs no more sections, and so falls behind instead of stopping.

**Cost.** The store is full sooner. On a tight disk there are more checkpoints, and a peer that was away has to copy. A node still stops if something else takes the last byte.

**Tests.** `FullStoreTest` in the store.

**Attempts to break it.** One node and three, filled to their marks, lost power eight times over while they took essential writes, and came back each time.
