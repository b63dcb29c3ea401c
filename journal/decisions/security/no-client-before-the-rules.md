# No client before the rules

2027-01-08 · current

**The problem.** A server reads [the limits and bans](../capacity/limits-for-tenants.md) at one of its ticks. Until then it had none, and admitted everybody. So a banned client that kept dialling got in at each start of a server, and at the end of a restore.
The test of a later server had waited half a second first.

| Option | Verdict |
|---|---|
| Open the port only after the first reading. | It misses a restore and a promotion, whose servers already run. |
| Each handshake reads the rules. | They can be large. |
| **Each handshake reads the number of the last order, and waits until its loop has that.** | Chosen. It is one more row in a read that is made anyway. |

So a handshake that comes just after any order waits for a tick and a read. One whose read finds the store still locked is turned away, since its attach might see the opening and it has not seen the rules. A reader found that race, and no test aims at it.
The test is `EvictionTest.aBanHoldsFromTheFirstMomentOfAServerOrOfARestoredStore`, and both its cases failed.

## Three commands that said the wrong thing

- **`top` exited with 0 beside a dead server,** since it asked only those that tick. It now compares them with the roster.
- **An order to a store that was down failed after 30 s, and spoke of a full store.** It now gives up after 5 s without a first answer. Once it has begun it waits as before, since its outcome matters. Only a store that said so is called full.
- **`chaos` called promises broken [in a history without its final read](../../experiments/breaking-the-mark-and-the-upgrade.md#a-history-without-its-final-read).** It now calls them undecided, but for the two that need no model of the tree, and does not exit with 0.
  The checker finds that read in the frames. A mark of its own would have made every saved history unfinished. The simulator still reports all, since such a seed has failed anyway.
