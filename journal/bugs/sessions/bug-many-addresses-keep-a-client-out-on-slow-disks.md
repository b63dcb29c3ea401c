# Many addresses keep a client out on slow disks

2027-01-06 · replaced by [An early answer to a resumption](../../decisions/sessions/an-early-answer-to-a-resumption.md)

A tester of the clients found this, and it is **open**. With five servers, a timeout of 6 s and syncs of 500 ms, none of the Java clients of a killed server was back after 30 s. They kept their sessions and their locks. With three addresses all got back, and so they did on ZooKeeper with five.

**Cause.** Java and kazoo give a handshake their timeout divided by their addresses, here 1.2 s. A resumption takes a fresh read and a commit, which is about 1.5 s on such disks. ZooKeeper's needs no disk. [Each abandoned one counts as a heartbeat](bug-queued-handshake-keeps-a-lock.md).

**No fix was tried.** The answer would have to go before the commit. But it restarts the client's wait, in which it believes in its locks, and only a committed heartbeat shows that the session will last that long. It also carries the password that the commit stores. Either change would touch the rule on which every lock rests.

**Test.** `HandshakeUnderLoadTest.aClientWithManyAddressesGetsBackOnSlowDisks` is expected to fail.
