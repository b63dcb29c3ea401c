# At version -1, two conditional sets both succeeded

2027-01-05 · current

**How it showed.** After 2^32 - 1 sets a node's version is -1, which in a request means any version. Two clients read it, both set at that version, and both succeeded.
A node that is set 1,000 times a second gets there in 50 days. ZooKeeper 3.9.6 has the same flaw, and later versions go from -2 to 0.

**The cause.** The version is the low half of a counter to which sets add without seeing each other, so no set knows which version it makes.

**The fix.** Within 2^23 of the wrap a set depends on the one before, like a conditional one, and so can step from -2 to 0. No set that read an earlier version can land there,
because a read version lasts 5 s. An ACL's version skips -1 too. We did not take the counter modulo 2^32 - 1, which would have changed the meaning of stored counters under running clients.

**The cost.** For one set in 500 of a node's life, its writers take turns at one owner. No format changes.

**The tests.** `TreeTest.ofTwoSetsAtOneVersionOnlyOneSucceedsAsTheVersionWraps` and `setsThatRaceAcrossTheWrapEachGetAVersionOfTheirOwnAndNeverMinusOne`.
