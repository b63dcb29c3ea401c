# A node with writes that were given up stopped without saying what to do

2027-01-06 · current

**How it showed.** Seed 617 of `ForceAfterRandomLossesTest`, given a third force. A learner had committed entries that the forced voters had lost. It stopped with "broken invariant: a committed entry is never replaced", where it should ask to be wiped.

**Cause.** A follower checked only whether each of the leader's entries contradicts a committed one. But rounds have gaps, so the leader's next entry can lie beyond them all.

**Fix.** It also checks whether that entry would take the place of a committed one. It stops either way, so only the message has changed.

**Test.** `VoterTest.itTellsTheOperatorIfALeadersLogJumpsOverCommittedEntries`.
That seed still needs three forces, one more than the test allows: the voters give up entries that a learner has only once the operator can have seen that they are missing.
