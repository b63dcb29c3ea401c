# A primary that was only cut off served on

2027-01-09 · current

**Found by** a model, reading the guides' limits.

**How it showed.** After `promote --primary-is-down`, both clusters gave out locks. That went on after the link had healed, until somebody ran `promote` again.

**Cause.** The `standby` command, which is in touch with both, exited at the promotion.

**Fix.** It stays until it has reached the primary, and stopped it for good. **The cost** is that it does not exit while a lost primary stays lost.

## While the cut lasts

To the primary, a standby that is cut off and promoted looks like one whose region is lost. It must stop in the first case and serve in the second, so no rule between the two of them can do both.

| Option | Verdict |
|---|---|
| The primary serves only under a lease from the standby. | The loss of the standby, or a restart of its command, stops the primary. A standby would then add outages. |
| A third site grants that lease. | It works, and is a store whose voters span three regions, which exists already and took [337 ms for a lock](../../decisions/recovery/a-standby.md). A witness for the lease alone would be a new component. |
| Clients carry the news. | Those that are cut off with the primary never meet the other cluster. |

**The proof.** Cut every link between the regions at a time t. In one run the standby's region is destroyed then. In the other it lives, and is promoted. From t on, the primary and its clients get the same messages in both, so it does the same. If it ever stops, the loss of a standby is an outage. If not, two clusters serve. The promotion cannot wait for its word, since a destroyed primary gives none.

**The attempt.** [A patch](bug-a-cut-off-primary-serves-on.patch) stops the primary once the standby's cursor has stood still for 30 s. With it the marked test passes. But in virtual time a healthy primary whose standby had only ended refused all writes after 29 s. A whole fix would also add those 30 s to every forced promotion. We left it out: either region's loss would stop the service until an operator acts, which is what a standby is there to prevent.

**Tests.** `PromotionAndLossTest.aPrimaryThatWasOnlyCutOffIsStoppedOnceItCanBeReached`. `norDoesItServeUntilThen` is expected to fail.
