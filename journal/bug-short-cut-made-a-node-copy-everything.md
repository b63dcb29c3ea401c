# A short cut made a node drop all its data

2027-01-05 · current

**How it showed.** A node that was cut off for over 3 s while it fetched a write dropped all its partitions as soon as the cut healed.

**Cause.** Its patience ran out while it heard nobody, so it gave up in the very tick in which it first asked.

**Fix.** The count begins again whenever a holder of the section comes back, and stands at zero while the node's own disk keeps it from asking.
That was not enough for a link that passes reports and loses large packets. So a node copies only once some holder has denied the section, or none has answered for five minutes.

**Test.** `CatchingUpTest.aReplicaThatIsCutOffWhileItFetchesCopiesNothing` and `aReplicaWhosePeersAreHeardButDoNotAnswerKeepsItsData`.
