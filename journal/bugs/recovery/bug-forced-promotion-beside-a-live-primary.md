# A forced promotion went ahead while changes still arrived

2027-01-09 · current

A model, testing the standby, slowed its link by 2 s. `promote --primary-is-down` did not refuse, and both clusters then created the same node.

**Cause.** It watched the standby's state for 500 ms. Any longer step looked like silence, as did a new copy of the tree, and nothing limited how old that observation was when it acted.

| Option | Verdict |
|---|---|
| Watch the state for longer. | A step after a failure takes many round trips, and a copy takes minutes. |
| Refuse while the state's time is recent. | It compares two machines' clocks, and has the same hole. |
| **The standby probes the primary twice a second, without waiting, and counts its signs of life in its own store.** | Chosen. A slow link or disk delays them, but does not space them out. |

**Fix.** `Silence` must last for 5 s, during which the command also tries the primary itself. A gap of over 3 s between two looks begins it afresh, since a paused machine pauses the standby's process too.
It is checked again after the deciding transaction has its version, and that conflicts with the count. So a later pause outdates the transaction.

**A wrong guess.** At first any answer counted. A model that tested the operator's tools killed three of six store nodes: the rest answer, but cannot be read whole or stopped, so neither kind of promotion went ahead, as in 0.4.
A sign of life (`Pulse`) is now that the store reads and writes a sample of keys, or that a server has ticked. `itIsTakenIfThePrimarysStoreAnswersButDoesNotServe` shows it.

**Cost.** It waits 5 s in place of 4.5 s, and also where the primary's file is missing. The standby commits two more small transactions a second in the primary, and four in its own store. A primary that is wholly cut off still rests on the operator's word.

**Tests.** `CheckedPromotionTest.theOperatorsWordIsNotTakenWhileThePrimaryAnswersTheStandby` and `aSilenceDoesNotCountIfItsObserverWasPausedSince`.
