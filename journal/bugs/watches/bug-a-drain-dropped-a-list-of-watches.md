# A drain dropped a list of watches

2027-01-09 · current

**How it showed.** A model, testing the stock clients, had Node.js reconnect with a read ahead of its list, and stopped the server between the two. The read showed a change whose event never came, on any server.

**The cause.** A retiring connection dropped all calls, lists among them, but still counted pings. Two of those meant "no list", so the read was answered. The client's next list had that reply's zxid, which was past the change.

**The fix.** A connection whose calls wait for a list goes on taking calls until that list is in (`Departure`). A drain and a rebalance share this. And a connection that does drop a list closes at once, with no further reply.
That is left for a list that the server could not expect, as after an import, and for a login that has been withdrawn.

**Other options.** To take only logins and lists would leave gaps among the replies, which Node.js cannot bear. Always to close would leave the outcome of a write unknown, at an ordinary drain.

**The cost.** Such a client holds up a drain until its list comes. If the drain's time ends first, its calls are cut off, and the log says so.

**The tests.** `UnprovenListEndTest.aDrainWaitsForTheLoginAndTheListBehindARequest` and `aConnectionThatHasDroppedAListAnswersNothingMore`.
