# A stall after a slow handshake ended a list of watches

2027-01-05 · replaced by [Where a list of watches ends](../../decisions/watches/where-a-list-of-watches-ends.md)

**How it showed.** In a seed with pile-ups, a Go client that had fallen silent got an event for a watch that it never had. With fewer requests waiting, one whose list was held up got a read ahead of its event.

**The cause.** A client that goes on sending for T/3 with no list and no ping is [taken to have no list](bug-go-client-gets-events-again.md). The wait for the handshake's answer counted as such sending, so after a slow one silence was enough. That takes a short timeout, since otherwise the server hangs up first.

**The fix.** The client must have been heard T/3 after that answer.

**The test.** `LateWatchListTest.aStallAfterASlowHandshakeDoesNotShowThatNoListFollows`.
