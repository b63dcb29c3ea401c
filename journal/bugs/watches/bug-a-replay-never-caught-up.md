# A listener that was sent on never caught up

2027-01-09 · replaced by [A listener of a fast stream expired at its next reconnect](bug-a-fast-listener-expired.md)

**Who found it.** A model that tried to break [the fix which sends listeners on](bug-time-passed-for-a-receipt.md). 0.4 did not have it.

**How it showed.** Eight Java listeners each kept up with 0.45 MB/s on a link of 1 MB/s. They were sent on, lost their connections in the replay of 33 MB, and began again from the same zxid. After 190 s the store was full, and after 360 s four had expired.

**The cause.** A replay is confirmed only at its end, and needs as much of the link as the events did. No round of garbage collection runs meanwhile, so after some minutes a compaction overtakes it. What ended the first connections after 37 s is not known.

**The fix.** A listener is sent on only if its last round had at most 32 kB of events a second. Otherwise they are shed, with their mark. At most 16 MB wait for a reply, as in 0.4, and not 64.

**Not chosen.** Never to send one on would expire every listener that once had a burst, at its next reconnect. To answer the list in mid-replay would let that reply's zxid confirm a part, but we had no time to test it.

**What is left.** A client that only listens to a faster stream keeps its connection, and expires at its next reconnect. 0.4 served it on, whatever it had lost.
By reading, one on a link of under about 100 kB a second can still be overtaken in a replay of 16 MB, and expire. That has no test.

**The tests.** `EventRetentionTest.aListenerOfAFastStreamIsNotSentOn`. The one after it is expected to fail.
