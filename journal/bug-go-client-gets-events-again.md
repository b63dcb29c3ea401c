# The Go client got events again after a reconnect

2027-01-05 · current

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

**Two wider cases,** which the last check of the promises found with a client that has Go's habits. Neither has had a fix tried, and each has a test in `WatchListTest` that is expected to fail.

- A server that is never told of a connection's end leaves no final tally. Spent watches of 100 characters in all then look like a further piece, however short the list. One connection got over 25 such events.
- Two reads are answered at one zxid, and the second reply, which set a watch, is lost. The tally counts that watch as held, so the next reply waits T/2 for it to be listed, and its event is sent.
