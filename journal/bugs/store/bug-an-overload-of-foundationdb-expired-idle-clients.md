# An overload of FoundationDB expired idle clients

2027-01-10 · current

A model, testing 0.6 on a FoundationDB of one core, offered it 3,000 writes a second. After 30 s nothing was answered. After 45 s, 1,612 of 3,000 sessions and 27 of 40 idle holders of locks were lost. A lost rack did the same.

**Cause.** FoundationDB throttles no reads, and answers them in one line. Admission let thousands in on each loop, so 31,000 waited at one storage server, for 2 to 4 s. A heartbeat counts only after a read of the tail, and a tick reads too. So the servers hung up on everybody, and the handshakes and hedged ticks joined the same line.

**Fix.** Queries wait in the server, before they have a version, within [a window that follows the store's latency](../../decisions/capacity/a-window-for-dear-reads.md). Ticks and tails pass it. Handshakes and cleanups have a window of their own, which wins against the clients'. Overtaken ticks are no longer hedged on such a store.

**Cost.** None on the built-in store, which takes none of these paths. On FoundationDB a request that needs a heartbeat may wait for one commit more.

**What is left.** A rack's ephemerals go late on a small FoundationDB. The decision has the figures, and `DearReadsTest.aRackGoesInTimeOverASmallStore` is marked as expected to fail.

**Test.** `DearReadsTest`, over a model of that one line. Its tests of an overload, a wide read and a rack fail if the model does not say that its reads are dear.
