# A login between two pieces of a list made an event late

2027-01-06 · replaced by [Where a list of watches ends](../../decisions/watches/where-a-list-of-watches-ends.md)

The simulator found this, with `--netty-clients` and seed 20824100072, and it is **open**. A client like Go got an event after replies with later zxids.

**Cause.** Its requests overtook the first piece of its list. It had not logged in, so the change to a protected node was withheld, and the requests were answered. It then logged in, and its second piece named that node. A listed watch gets what was withheld from it, since Node.js logs in again only after its first requests.

**No fix was tried.** The requests cannot wait, since Go sends the second piece only when they and the first have been answered. The server then looks just as it does for a client that will never log in, which must not have the event. So the only other choice is to lose it.
Stock Go repeats its logins before anything else. It would need a list of over 120 kB, and a new login just between two pieces, for a node whose ACL has changed since the watch was set.

**Test.** `DoubtfulWatchListTest.soDoesOneThatLogsInOnlyBetweenThePieces` is expected to fail.
