# A forced promotion went ahead while changes still arrived

2027-01-09 · current

A model, testing the standby, slowed its link by 2 s. `promote --primary-is-down` did not refuse, and both clusters then created the same node.

**Cause.** It watched the standby's state for 500 ms. Any longer step looked like silence, as did a new copy of the tree, and nothing limited how old that observation was when it acted.

| Option | Verdict |
|---|---|
| Watch the state for longer. | A step after a failure takes many round trips, and a copy takes minutes. |
| Refuse while the state's time is recent. | It compares two machines' clocks, and has the same hole. |
| **The standby asks the primary four times a second, without waiting, and counts the answers in its own store.** | Chosen. A slow link or disk delays them, but does not space them out. |

**Fix.** `Silence` must last for 5 s, during which the command also tries the primary itself. A gap of over 3 s between two looks begins it afresh, since a paused machine pauses the standby's process too.
It is checked again after the deciding transaction has its version, and that conflicts with the count. So a later pause outdates the transaction.

**Cost.** It waits 5 s in place of 4.5 s, and also where the primary's file is missing. The standby commits four more small transactions a second. A primary that is wholly cut off still rests on the operator's word.

**Tests.** `CheckedPromotionTest.theOperatorsWordIsNotTakenWhileThePrimaryAnswersTheStandby` and `aSilenceDoesNotCountIfItsObserverWasPausedSince`.
