# Short pieces of a watch list gave events out of order

2027-01-06 · replaced by [Where a list of watches ends](../../decisions/watches/where-a-list-of-watches-ends.md)

**How it showed.** A client listed one watch, paused for 400 ms, and listed another whose change was earlier. It got the later event first.

**The cause.** A silence of 250 ms and three round trips ended the list.

**The fix.** No silence does. A list ends at a request or a ping, or as soon as every watch has been named.

**The cost.** If a spent watch had a change since the client's last reply, an idle client's later events waited for its first ping, which is up to T/3. [That is now rare](bug-events-waited-for-a-ping.md).

**What is left.** The tally brought a silence back, where a further piece could name only watches whose events were sent. If such an event was lost on its way, a client that cuts its list short has 250 ms for its next piece,
or half a timeout if that can have 100 characters. A stock client that had the event has sent the same bytes, and would otherwise wait for its first ping.
The two runs are `aClientThatOnlyListensGetsItsEventsAtOnce`, which must have its next event after 300 ms, and the first test below, which must not. No wait suits both.
`WatchListTest.noPauseBetweenTinyPiecesEndsTheListIfAnEventWasLostOnItsWay` and `aRequestBehindAShortPieceFollowsALostEventHoweverLongTheLinkStalls` are expected to fail.

**The test.** `WatchListTest.noPauseBetweenShortPiecesEndsTheList`.

**Attempts to break it.** Order held, so the question was whether the wait can be shorter. It takes a watch that the client no longer holds, whose node has changed since the client's last reply.
A lock's waiter reads again after each event and so does not meet it (`aLockWaiterWaitsForNoPingAfterAReconnect`), nor does a cache that sets its watches again. A client that took an event and has asked nothing since does,
and so does one that let a watch on a busy node lapse in the last 3 T. No bound on the wait keeps the order: until the next piece comes, a client whose list is complete and one whose link has stalled between
two pieces have sent the same bytes. Nor does a living client wait without end, since one that neither pings nor asks expires.
