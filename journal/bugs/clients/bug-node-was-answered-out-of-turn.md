# Node.js was answered out of turn

2027-01-09 · current

**How it showed.** A model, testing the stock clients, gave Node.js almost exactly 128 kB of watches, and broke its connection. The release of a lock never ended, with a result or an error. An application that kept asking reconnected for ever.

**The cause.** A list that ends just where Go would cut it [was taken for Go's](../../decisions/watches/where-a-list-of-watches-ends.md#the-price), and answered ahead of the request before it. Node.js then takes its oldest call off the queue, sees another xid, and hangs up without failing that call.

**The fix.** A piece goes ahead only for a client that cannot be Node.js. That one begins each session at xid 0, and gives logins the xid -4. Go does neither. Only a session's first connection sees its first call, so it leaves a mark in the store, which older servers ignore.
For any other client the unnamed watches are [presumed held](../watches/bug-a-guess-ended-a-list-of-watches.md), and all is answered in turn.

**Failed attempts and other options.**

- At first the mark was a note that followed the first watch. Seed 110 of the simulator then repeated an event to Go. It is now committed before the first reply.
- A ping just behind another frame looks like Go's ticker, but Node.js sends one behind a list that has stalled.
- To hang up would meet the same on the next connection. Never to answer ahead would repeat events to every Go client with a long list.

**The cost.** One commit ahead of a Go session's first reply. A Go session that was imported, restored or begun under 0.4 has no mark. Unless it logs in, it may get a spent watch's event again, if it has over 128 kB of watches.

**The test.** `UnprovenListEndTest.nodeIsNotAnsweredOutOfTurnThoughItsListEndsJustWhereGoWouldCutIt`.
