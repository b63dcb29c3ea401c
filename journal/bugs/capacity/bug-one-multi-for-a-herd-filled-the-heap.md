# One multi for a herd filled the heap

2027-01-06 · current

A tester of [another fix](../clients/bug-kazoo-and-c-stalled-over-tls.md) found this. 400 clients had a recursive watch, another made 10,000 nodes in one multi, and a server with 256 MB ran out of memory.

**Cause.** A loop told 64 sessions in one task, however many events each had. Until its link has packed it, in a later task, an event is several objects, which take four times the bytes that its budget counts.

**Fix.** The task also ends once its sessions have been sent 16,384 events (`FeedReader`). The tester's 400 then all had their events, and the server also outlived 400 that read nothing.

**A first fix** went by the most changes that the shared feed had brought at once, whoever heard of them. An attack on it showed that a busy loop then told one session a turn for good, and 6,000 listeners heard nothing for two thirds of their timeout.

**Tests.** `BoundedWorkTest.theMoreEventsEachHasTheFewerAreToldInOneTurn` and the next.

**The same server ran out of memory again** when we reran the case on a crowded machine, and it outlasted the leases of its listeners, which never ping. Their events then waited unpacked in each `Outbox`.
A frame that waits there now counts for its objects too (`MemoryBudgetTest.soAreEventsThatWaitForTheLeasesOfQuietListeners`). The cost is that such listeners are hung up on at a quarter as many events, and so are those whose heartbeats are late: with syncs of 500 ms and 3,000 events each, 200 of 400 where it had been 100. None lost its session.
That tester could not make the server run out of memory in this way, with the change or without, so the cause is inferred.
