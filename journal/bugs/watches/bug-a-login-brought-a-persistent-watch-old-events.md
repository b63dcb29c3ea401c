# A new login brought a persistent watch events that replies had passed

2027-01-10 · current

**Who found it.** The simulator, at [seeds 50, 85 and 4100235](bug-three-seeds-with-a-late-watch-list.md).

**How it showed.** A Go client's requests went ahead of its list of watches. An ACL withheld a change from its persistent watch, and the requests were answered. The client then logged in, and its list brought that event, after replies with later zxids.

**The cause.** A list fetches again whatever was withheld from its watches before its turn. That rule was [made for Node.js](bug-event-lost-before-the-login.md), which repeats its logins behind its waiting requests, but it applied to persistent watches too.

**The fix.** A change is put to a persistent watch once, at its place in the order, with the logins that have arrived by then. That is how it is at any other time on a connection.
No stock client loses an event that it is owed. Node.js has no persistent watches, and Go repeats its logins ahead of all else, so a later login of Go's is a new one. The same login just after the list never brought those events.

**The cost.** A hand-written client with Go's handshake and persistent watches, which repeats its login only after its requests have been answered, misses the protected events before that. It got them out of order.
[Those requests now wait](bug-a-read-ahead-of-a-login-loses-an-event.md) for up to 4 T, where they waited for T.

**Not taken.**

- To fetch again only what no reply or event has passed. That keeps the mechanism for a case that no stock client has.
- To hold the replies until a login comes. Most clients never log in.

## What stays open

A one-shot watch still gets such an event late. Its client would otherwise wait for ever, perhaps for a lock. Until the login arrives, that client has sent just what one does that never logs in, and which must be answered without the event.
So a server must answer first, and can then only send the event late or lose it. For a stock client that takes Node.js with over a timeout of requests ahead of its login, or a login that is new.

A note in the store that the last connection had logged in would let the server wait longer for Node.js. It could not wait for ever, since a client need not log in again, and it would be a new format. We did not build it.

**The tests.** `DoubtfulWatchListTest.aLoginBringsAPersistentWatchNoChangeThatAReplyHasPassed`. Seed 50 runs as before until the list's turn, and passes. Seeds 85 and 4100235 came from a draft that is gone, and were not replayed.
For a one-shot watch, `LateWatchListTest.andAheadOfEveryLaterReply` is expected to fail.
