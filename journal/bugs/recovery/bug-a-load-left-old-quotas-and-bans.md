# A load left old quotas and bans in force, and dropped a new ban

2027-01-09 · current

**Found by** a model, testing the operator's tools.

| How it showed | The cause | The fix |
|---|---|---|
| An import was run again without a quota, and 90 of 100 creates were still refused. | Emptying a store cleared the list of quotas, but not the marker by which servers know that it has changed. | It clears that too. To set it would make every loaded store read the list. |
| An interrupted restore's bans came into force after another file had been restored. | The rules lie outside what a load clears, and were written among its batches. | They are written in the transaction that opens the store. |
| A ban that was ordered before a restore was gone after it. | All rules are one value, which the load overwrote. | That transaction merges them, and the store's own win. |

To clear the rules with the tree would have mended the second and made the third certain. To refuse orders before a load would leave no way to keep a client out from the first moment.

**The cost.** The rules are no longer read back. A restore fails at its end if both sets together exceed about 1,400.

**Tests.** `ReloadedStoreTest`.
