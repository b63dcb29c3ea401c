# An isolated server is slow to hang up

2027-01-06 · current

**How it showed.** The promise check cut a server off from the store and from the other servers. It closed its connections after 6.2 to 6.8 s, where about six are promised.

**Cause.** `IsolationDetector` waits for 3 s of silence, wants three confirmations half a second apart, and waits 2 s for its peers' answers. That makes six. But it looked only every half second, so it began up to that much late.

**The fix.** Its first look is timed for the end of the silence. No wait is shorter than it could be before, so an outage of the whole store is no more easily mistaken for this.

**The test.** `SheddingTest.soDoesOneThatHasLostTheOtherServersTooWithinSixSeconds` cuts the server off at five moments between two looks.
On real processes, four cuts closed a client's connection after 5.86 to 5.97 s.

**An attack on the fix** brought no hang-up in 30 outages of the whole store, nor with syncs of 500 ms. With syncs of 0.8 to 2 s, which no promise covers, a server took itself for isolated in a third of the trials, as it did before.
