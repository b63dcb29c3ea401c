# A zone that was cut off kept its clients

2027-01-08 · current

Since 0.5 the hang-up goes by [each session's own deadline](bug-a-server-kept-clients-that-it-could-not-keep-alive.md).

**How it showed.** [On separate machines](../../measurements/the-redesign-on-separate-machines.md#faults) we cut a store node and eight of 26 servers off. Those servers should send their clients on within 6 s. One did, and the others took 9 to 45 s.
In that run the cut took their clients too, so it cost nothing. Clients that can still reach such a server would have waited for two thirds of their timeout, and then for each further one that they tried.

**Cause.** A server that has lost the store asked three others. If any answered, and none could serve, it took the whole store to be out, and kept its clients. Its neighbours in the zone answered just so.

**The fix.** It asks all, and keeps its clients only if most servers are out. To ask more but not all would be cheaper in a large cluster, but a sample of eight is half from one's own zone a quarter of the time.
So in an outage of the store that takes half the servers with it, the others now hang up too. They could serve nobody in any case.

**The test.** `SheddingTest.soDoTheServersOfAZoneThatIsCutOffThoughTheyStillHearEachOther`.
