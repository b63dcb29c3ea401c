# A long ACL passed for a lost event

2027-01-09 · current

**How it showed.** A model, testing the stock clients, broke an idle Java client's connection every 2 s. It had had the event of a node with 14 ACL entries. After 282 s its session was made to expire for being "so far behind".

**The cause.** No connection lasted for a round of garbage collection, so the spent watch kept its subscription. A compaction cannot keep a change with a long ACL, and marked a loss for the whole session.

**The fix.** When a watch that the client no longer lists has such a change, the first round is due at once, as it is for a persistent one. The subscription goes, and the compaction then passes over its changes.
To keep the change without its ACL could show it to a client that the ACL of that time kept out.

**The cost.** One commit, once.

**The test.** `ShortConnectionsTest.norToHaveLostTheEventOfANodeWithALongAcl`.
