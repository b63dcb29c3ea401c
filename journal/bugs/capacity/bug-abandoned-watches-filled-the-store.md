# Abandoned watches filled the store

2027-01-05 · current

**How it showed.** A client with no permissions set its share of watches, hung up, and opened another session. After 19 s a store with three times the server's memory for watches was full, and nobody could take a lock.

**Cause.** A session's share of the watch budget was given back when its connection closed, but its subscriptions stay in the store for its timeout, and until they are removed.

**Fix.** The share stays charged until the store has forgotten the session, or the session has lived elsewhere for a whole timeout (`AbandonedWatches`). A move alone is not enough, since a client can hang up before the
next server has counted anything. A session that comes back to the same server takes its old charge over. A share of a dozen watches, which a session may have even in a full store, is counted apart.
Those of closed sessions are in effect given back at once, until they add up to half the budget.

**A first attempt** stopped there, and the store still filled, after 53 s. A watch on a path of 250 characters counted for 900 bytes and took some 2,300 in the store, and the next watches came while
the store still held the cleared ones. So paths now count for more from 128 characters on, where it was 256, and a charge outlasts the removal by 6 s.

**Cost.** A server holds a third as many watches on paths of 250 characters, and as many as before up to 128. A server goes on counting the watches of a session that has left it for that session's timeout and up to 17 s more, and reads its state every 5 s meanwhile.

**What is left.** A server that restarts forgets its charges. The bound is still the servers' memory for watches, so a store with less than that can be filled, as the guide says.

**Attempts to break it.** [A flood of sessions with a few watches each](bug-a-flood-of-small-sessions-filled-the-store.md) still filled the store.

**Tests.** `MemoryBudgetTest.watchesCountForAsLongAsTheStoreHasThem` and `aSessionThatComesBackPaysOnceAndOneThatHasMovedCeasesToPay`.
