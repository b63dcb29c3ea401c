# Status advised a restore when it merely could not ask

2027-01-09 · current

**Found by** a model, testing the store on saturated cores. It showed once.

**Cause.** The advice went by the nodes that had answered. The verdict above it already knew that the others were alive, or might be.

**Fix.** The advice is left out while the store's health is unknown, or a silent node is heard by its peers. That costs nothing.

**Test.** `RestoreAdviceTest`, on made-up reports. It was not reproduced on real processes.
