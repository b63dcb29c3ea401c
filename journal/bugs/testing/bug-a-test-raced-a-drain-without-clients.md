# A test raced a drain that had no clients

2027-01-10 · current

**How it showed.** `RollTest.nobodyCountsOnACombinedNodeWhileItsServerDrains` failed once in CI, with `Drained` in the log of the node that it had signalled.

**Cause.** The test asks a peer's `/may-stop` until that says no, and then checks that the signalled node is still draining. It relied on the 7 s of notice to balancers. But a server without clients has drained after 250 ms, and the test had no client. So it passed only if the first or second probe came within that time.

**Fix.** A client holds a session on that server, so the drain lasts the 7 s in which [the bug](../operations/bug-may-stop-counted-on-a-draining-combined-node.md) showed. The assertions are the same. With `Role.expectStop` left out, the test fails.
