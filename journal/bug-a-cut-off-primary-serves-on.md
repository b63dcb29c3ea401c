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
| A third site grants that lease. | It works, and is a store whose voters span three regions, which exists already and took [337 ms for a lock](a-standby.md). A witness for the lease alone would be a new component. |
| Clients carry the news. | Those that are cut off with the primary never meet the other cluster. |

**Tests.** `PromotionAndLossTest.aPrimaryThatWasOnlyCutOffIsStoppedOnceItCanBeReached`. `norDoesItServeUntilThen` is expected to fail.
