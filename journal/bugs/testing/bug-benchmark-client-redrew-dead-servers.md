# The benchmark's client tried the same dead servers again

2027-01-05 · current

**How it showed.** When 7 of 20 servers were cut off silently, [163 of their 21,000 sessions expired](../../measurements/main-job-second-round.md#what-was-measured).

**The cause.** The benchmark's client drew each next server at random, so it could draw dead ones for ever. A stock client shuffles its list once, and goes round it.
A model of only the client's timings gives 46 expiries for that run with random draws, and 6 with a stock client's order. We put the rest down to
[handshakes that waited behind writes](../sessions/bug-handshakes-waited-behind-writes.md), but cannot trace that run any more, and have not repeated it.

**The fix.** `ServerOrder` does as a stock client does.

**What is left.** About 3 in 10,000 of such a zone's clients have five or six dead servers next in their lists, and reach no running server in time. No server can know that they live, and ZooKeeper would expire them too.

**The test.** `ServerOrderTest`.
