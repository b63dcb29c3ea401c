# A stalled second piece of a list repeated an event

2027-01-10 · current

**Who found it.** The simulator, at [seed 17 with two lost disks](bug-three-seeds-with-a-late-watch-list.md).

**How it showed.** Go's first piece was full and had been answered. Its second piece and its pings were held up, while its requests kept coming. After a timeout of those, the server presumed its other watches held, and a spent one fired again.

**The cause.** A timeout of requests ends the wait for a list, because a busy Node.js client with no list never pings. That rule also applied where its reason does not: to a client that is known to be Go, behind a piece that ends just where Go cuts its list.
About 2,999 of 3,000 such pieces have a successor. If one has none, Go's pings say so, however busy it is.

**The fix.** There the server waits for the piece or the pings. Requests alone end the wait after four timeouts, so that no client can keep its log from being trimmed.

**The cost.** One long list in 3,000 ends with a full piece. If its client's link is also too busy for its pings to count as idle, its first reply can now wait for its fourth ping, at 4T/3, where it waited for T.

## What stays open

If four pings overtake the next piece on a busy link, the watches are still presumed held. That client has sent just what one does whose list is over, and that one must be answered in the end.
To rule the watches out would let a reply pass an event that is owed, which is worse than a repeat. Any higher count has the same pair of clients, and keeps the second waiting for longer.

**The tests.** `UnprovenListEndTest.norDoesGoWhoseNextPieceIsBehindOverATimeoutOfRequests` and `aClientThatNeverPingsOrGoesOnWithItsListIsAnsweredInTheEnd`. `norIfFourPingsOvertakeThatPiece` is expected to fail.
