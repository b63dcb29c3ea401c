# One multi for a herd filled the heap

2027-01-06 · current

A tester of [another fix](bug-kazoo-and-c-stalled-over-tls.md) found this. 400 clients had a recursive watch, another made 10,000 nodes in one multi, and a server with 256 MB ran out of memory.

**Cause.** A loop told 64 sessions in one task, however many events each had. Until its link has packed it, in a later task, an event is several objects, which take four times the bytes that its budget counts.

**Fix.** The more changes the shared feed has brought at once, the fewer sessions are told in one task (`FeedReader`). Up to 256 changes that is 64, as before. The tester's 400 then all had their events, and the server also outlived 400 that read nothing.

**Test.** `BoundedWorkTest.theMoreEventsEachHasTheFewerAreToldInOneTurn`.
