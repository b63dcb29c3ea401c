# A client without a login kept getting events

2027-01-10 · current

**Who found it.** A model, testing the clients of 0.6.

**How it showed.** A client set a recursive watch, and its server was restarted with `auth.require-login`. The client only reconnected and pinged, with the short handshake. It heard of 40 of 40 new znodes, over four timeouts. After a reload, any client without a login got events for one timeout.

**Cause.** The login was checked only for calls, and the watcher had its turn before that. When no list of watches came, it presumed them held. Each reconnect began the timeout again.

**Fix.** A stranger's watcher gets no turn. So its session's cursor stays, no event is spent, and no round lets its logs be trimmed. After a login, on this connection or a later one, it gets all that it is owed. The reply to a stranger's close has no events ahead of it.
A call that was under way at a reload still ends, behind the events that come before its reply.

**Not chosen.** To treat a missing login like an ACL that withholds the event would spend the watch, and a client that logs in a moment later would lose it. To stop all delivery at the lowest level would let the reply of a call under way pass its events.

**Cost.** None for a client with a login. A stranger's session keeps its log for as long as it reconnects, like that of a client that does not read.

**Tests.** `RequiredLoginTest.aStrangerThatListsNoWatchesHearsNothingAndIsOwedAllOnceItLogsIn` and `aReloadHoldsAStrangersEventsAtOnce`.
