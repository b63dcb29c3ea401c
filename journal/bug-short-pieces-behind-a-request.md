# A request that overtakes short pieces of a watch list precedes their events

2027-01-05 · current

**How it shows.** The `chaos --upgrade-to` of 0.2 fails against 0.3, with thousands of events after later replies. Its imitation of Go cuts its list at 100 characters, sends a piece when the last is answered,
and lets requests overtake. If the connection breaks again before the last piece, such a reply has moved the client's zxid past an event, which is then lost or replaced by a later one. 0.2 served that client rightly.

**The cause.** [So that stock Go gets no event again](bug-go-client-gets-events-again.md), a piece that had room for another path is taken for the last. The imitation in this release was changed to match, which hid this.

**Why it is open.** Take a read, and behind it a short piece that leaves out a watch whose node has changed. From stock Go that means that the watch is spent, and its event must not be sent.
From this client it means that the watch is in the next piece, and its event must precede the read's reply. The bytes are the same, and the next piece comes only after that reply. So one of the two is wronged.

**Considered.**
- To presume the watch held, as 0.2 did, gives stock Go its repeats back whenever it holds any watch. That is the lesser harm, but it is done to a client that people use.
- To answer the piece ahead of the read would suit stock Go, which matches replies by xid. The imitation hangs up at a reply out of turn.
- To presume only after a piece that has just reached 100 characters would mend the rehearsal and no other such client, and stock Go with two lock paths would get repeats.

**The test.** `WatchListTest.aRequestThatOvertakesShortPiecesStillFollowsTheirEvents` is expected to fail.
