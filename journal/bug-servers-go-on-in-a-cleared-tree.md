# Servers went on in a tree that was cleared under them

2027-01-05 · current

On FoundationDB an operator can clear a prefix, and restore into it, while servers run. Their sessions were never fenced, so they were answered from the empty or the restored tree.
We showed this on the model store, and have not run it on FoundationDB.

**Cause.** A tree had no identity that a running server checked.

**Fix.** The format's mark now has its versionstamp beside it, among the markers that every server tails, so that no reply gets ahead of it. A server stops if the mark goes or falls, or is the same with another versionstamp.

**Cost.** One new key, from the format of 0.3 on. Before the upgrade is confirmed, a server that sleeps through both the clearing and the restore takes them for that confirmation.

**Test.** `StoredFormatTest.aServerWhoseTreeIsClearedUnderItStopsAndAnswersNothing`.
