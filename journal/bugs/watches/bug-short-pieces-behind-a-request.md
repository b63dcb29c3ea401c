# A request that overtook short pieces of a watch list preceded their events

2027-01-06 · replaced by [Where a list of watches ends](../../decisions/watches/where-a-list-of-watches-ends.md)

**How it showed.** The `chaos --upgrade-to` of 0.2 failed against 0.3, with thousands of events after later replies. Its imitation of Go cuts its list at 100 characters, sends a piece when the last is answered,
and lets requests overtake. If the connection broke again before the last piece, such a reply had moved the client's zxid past an event. 0.2 served that client rightly.

**The cause.** [So that stock Go gets no event again](bug-go-client-gets-events-again.md), a piece that had room for another path was taken for the last. The imitation in this release was changed to match, which hid this.

**The fix.** The two clients send the same bytes, so the server needs to know more. A connection now leaves a *tally* in the store (`TallyKeeper`): how many watches have not fired, and a Bloom filter of all
that the client may hold. The others are ruled out at once. `ListProgress` compares the pieces with it. More may follow if a watch that has not fired is missing, if the piece was full, or if it is as short as the imitation's first and 100
characters are left for another. A request ahead of such a piece gets the events that may be owed, since to lose one is worse than to repeat one. A request behind it waits for the next. After a second short piece all is presumed held.

**The cost.** A new key, from format 3 on, one read at a reconnect, and one small commit when a connection with several watches or a spent one ends. Stock Go [can get a repeat](bug-go-client-gets-events-again.md) in a few more cases, in which
a later request can also wait for half a timeout. The checker excuses an unwanted event to Go only where the history shows such pieces, or a lost reply that set a watch:
if that had the zxid of the reply before it, the tally counts a watch that the client never had (seed 456).

**Failed attempts.** When no piece had come for half a timeout, the list was taken to be over. In seed 220 the piece's reply had only been held up, and a persistent watch was dropped. Those are now presumed held.
A ping that a stalled client sent just ahead of its list did the same, so such a watch now stays for a whole round.

**Not chosen.** To answer the piece ahead of the request would suit stock Go, which matches replies by xid, but the imitation hangs up at that.

**The tests.** `WatchListTest.aRequestThatOvertakesShortPiecesStillFollowsTheirEvents` and the two after it. The imitation cuts short pieces again.

**Attempts to break it.** The checker's excuse let any event through on such a connection. It now takes only those after the client's zxid, for a watch that an earlier connection asked for, and one for each one-shot watch.
A lost reply counts only if the list lacks its watch. The history does not show whether a server lived to leave its tally, so the excuse holds as if it had not.

At first a tally had only the sum of the paths' lengths. So a watch that was spent for certain was presumed held with the rest, as in seed 456
(`WatchListTest.goIsNotSentTheEventOfASpentWatchIfAReplyThatSetAnotherWasLost`, `goWhoseRequestOvertakesALongListGetsNoEventForAWatchThatItKnowsToBeSpent`). The filter costs three bytes for each watch, and 64 kB at most.
