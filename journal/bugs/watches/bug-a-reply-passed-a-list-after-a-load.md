# After a load, a reply passed a list of watches

2027-01-09 · current

**Who found it.** A model reading the guides, which admitted it.

**How it showed.** After an import or a planned move, Go or Node.js sent a read ahead of its list, and saw a change before its event.

**The cause.** A request waits for the list only if a stored subscription has a change, and a load brings none for one-shot watches.

**The fix.** If the client's zxid is from before the load, all its replies and events wait for the end of its list. A piece behind a request is examined first, since only the nodes can show what it missed.
To go by the session's epoch would have covered only its first connection.

**The cost.** Such a client with no watch waits once for its two pings: 2T/3 for Go, and up to T for Node.js. Each of their reconnects reads one more key.

**What is left.** No watch can be presumed that nobody knows of. So a reply still goes first if the list is over T late, or if Go needs the answer to a full piece that is behind a request.

**The tests.** `LoadedWatchTest.aRequestAheadOfTheListFollowsItsEvent` and the one after it.
