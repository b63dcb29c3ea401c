# A short cut made a node drop all its data

2027-01-05 · current

**How it showed.** A node that was cut off for over 3 s while it fetched a write dropped all its partitions as soon as the cut healed.

**Cause.** Its patience ran out while it heard nobody, so it gave up in the very tick in which it first asked.

**Fix.** The count begins again whenever a holder of the section comes back, and stands at zero while the node's own disk keeps it from asking.
That was not enough for a link that passes reports and loses large packets. So a node copies only once some holder has denied the section, or none has answered for five minutes.

**Test.** `CatchingUpTest.aReplicaThatIsCutOffWhileItFetchesCopiesNothing` and `aReplicaWhosePeersAreHeardButDoNotAnswerKeepsItsData`.

**Attempts to break it.** A denial counted only if it came within a quarter of a second, before the next question. So on a slow link a node whose peers had trimmed its sections now waited five minutes to copy.
The question now stays the same for as long as the section does: `CatchingUpTest.aReplicaBelievesADenialThatIsSlowToCome`.
