# The Go client got events again after a reconnect

2027-01-05 · replaced by [Where a list of watches ends](../../decisions/watches/where-a-list-of-watches-ends.md)

**How it showed.** After a reconnect the stock Go client's event channel showed events that it had had, and events of watches that were long spent. The checker excused any event to a Go client.

**The cause.** Go may send requests before its list, so its first request made the server presume every subscription to be held.

**The fix.** A reply waits only if a watch that has not been listed has a change before it. It waits until the list is seen behind the request, or until the first ping shows that there is none.
[The sizes of the pieces and a tally](bug-short-pieces-behind-a-request.md) tell whether another may follow. The checker excuses only what is left below.

A first attempt gave up waiting after half a timeout by the clock. Seed 56 stalled the link for that long, and events came for a removed watch. Now only a client that goes on sending is given up on.
Two more seeds had one that sent a few requests and no ping. So its watches are presumed held only if enough waits to hide a list on a slow link, and never if it has not had a reply.

**The cost.** A Go or Node.js client that holds no watch, but has spent one whose node has changed since its last reply, waits up to T/3 for its first reply unless the tally shows that, and T/2 if it never pings.

**What is left.** Go sends a further piece only when the last is answered, and replies keep their order. So a request ahead of a full piece of 128 kB cannot wait for the rest, nor can one ahead of a piece that may have been cut at 100 characters. One between two pieces now does. A client that had the event and one
that lost it have then sent the same bytes, and the second is owed it before the reply. Both are sent it. `WatchListTest.goWithALongListIsNotSentAgainTheEventOfASpentWatch` is expected to fail.

**The tests.** `LateWatchListTest.goIsNotSentAgainTheEventOfASpentWatch`. The stock client does it in `ToursTest`.

**Attempts to break it.** [A client that imitates Go with short pieces got events late](bug-short-pieces-behind-a-request.md). The remainder is inherent only while replies keep their order: Go matches them by xid, so a full piece could be answered ahead of the request. That was not done, since it would break the promise that replies keep their order.

A tester of the watch fixes found that one lost reply voided the tally, which was used only at the zxid of the last reply. So spent watches fired again, and piled up on short connections. A tally now also says at which zxid each of the last thousand
spent watches was known to be gone, in 16 bytes each, and so holds for any reply of its connection (`WatchListTest.norIfTheLostReplyHadALaterZxid`, `ShortConnectionsTest.spentWatchesGoEvenIfEachOfThoseConnectionsLosesAReply`).

**A bug in the fix.** `ResizingChaosTest` once saw a repeat. A handshake had waited 2.5 s for the store, which counted as time in which the client should have pinged. So its ping seemed overdue half a second
after the answer, and its watches were presumed held. That time now runs from the answer or the last ping (`LateWatchListTest.theWaitForAHandshakesAnswerDoesNotMakeAPingOverdue`).

**Two wider cases.** The last check of the promises found them, with a client that has Go's habits. Each is mended in part, and `DoubtfulWatchListTest` has the tests.

*A server that had not seen the client leave.* It learns that from the new connection, and only then leaves its final tally. A request ahead of a short piece did not wait for that, so spent watches of 100 characters in all
looked like a further piece. One connection got over 25 such events. The request now waits for the tally, for up to 1.55 s or T/3, which is the cost after a crash. With T = 4 s and syncs of 300 ms, two Go clients of six then needed a second reconnect. With real processes 8 of 200 such reconnects had repeats, and then none.

If that server has crashed or is frozen, no tally comes. Take one client that has spent five watches, and another that has set them again and lists them in a second piece. To set a watch again writes nothing, so the store is the same, and so are
their bytes until the request is answered. The second is owed the events first (`aClientThatSetThemAgainGetsTheirEventsThoughThatServerNeverTells`), so `WatchListTest.norThoseOfSpentWatchesIfItsLastServerDidNotSeeItLeave` is expected to fail.
Only a commit between each event and the next reply, and another at each setting, could tell them apart.

*A lost reply that set a watch, with the zxid of the reply before it.* The tally counts that watch as held, so the next reply waited T/2 for it to be listed, and then it was presumed held. Since the wait could end in no other way, that is now presumed at once.
The wait stays where a second piece of 100 characters could come and might leave out a spent watch. With real processes it went from 5 s to none.

The event is still sent. All that Go brings back is its password, its list and the zxid of its last reply. So one that lost the reply sends just what a client does that had it, and names the watch in a second piece
(`aClientThatHadThoseRepliesGetsTheEventAheadOfItsRead`). `WatchListTest.goIsNotSentTheEventOfAWatchWhoseReplyWasLost` is expected to fail. The event is a true one, comes once, and is for a watch that the client asked for.

**A failed attempt.** By its source, stock Go cuts only at 128 kB, so in both cases the second client is not a stock one. We took a short piece for the last, unless a final tally missed 100 characters. Both tests then passed.
But clients with short pieces, such as those of `chaos` in 0.2 and now, got replies ahead of their events, and 6 of 30 seeds broke *resumable*. That is worse than a spare event, so we took it out.
