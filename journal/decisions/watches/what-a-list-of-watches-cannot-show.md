# What a list of watches cannot show

2027-01-08 · replaced in part by [A guess ended a list of watches](../../bugs/watches/bug-a-guess-ended-a-list-of-watches.md) and [A guess dropped a list of watches](../../bugs/watches/bug-a-guess-dropped-a-list-of-watches.md)

**The problem.** Three rare faults were left after [the end of a list](where-a-list-of-watches-ends.md) and [the rest of an old one](../../bugs/watches/bug-the-rest-of-an-old-list-ended-a-new-one.md): a repeated event for Go, and a reply ahead of its event for Go and for Node.js.
We asked of each whether the frames tell a server enough.

## What they do show

Go makes a list after its handshake, with the zxid that it has then. So a piece with an older zxid than the handshake's is of an earlier connection, and a new list will name all that the client still holds.
Such a piece is now answered, and arms nothing. Before, it fired a spent watch again, or armed one that the client no longer had.

We had turned down examining it at the handshake's zxid, which would still arm that watch. The rule applies only with the short handshake, and to a session whose watches could fill a piece. So a hand-written client that lists at an older zxid is served as ZooKeeper serves it.

## What they do not

In each row both clients have sent the same bytes at the same times, and need opposite things. A server must wrong one.

| The one | The other | Who is served |
|---|---|---|
| Go has had an event but no reply, and the rest of an old list names that watch. Both lists have one zxid. | Go has lost that event, and its new list names the watch. Go lists in the order of a map, so any piece can be of either. | The second. A lost event is worse than one for which the client has no watcher. |
| Go, with xids past 2^30, sends a request and stalls before its list. | C 3.4, whose xids begin at the Unix time, holds no watch. It sends that request, and nothing more until it is answered. | The second, after T/2 at most. It would otherwise hang up, and meet the same on every connection. |
| Node.js takes over T to send the requests ahead of its list. | Node.js holds no watch, and is too busy ever to ping. | The second, after T. Any other bound has the same pair. |

To send the events in doubt ahead of the reply would keep the order for the first, but repeat events to the second, which is far the commoner. A mark in the session that it has once behaved unlike C would narrow the second row,
but not end it, since Go keeps its xids when it opens a new session. Neither was built. The three are stated limits of [*event-first*](../../../docs/develop/guarantees.md#event-first) and [*resumable*](../../../docs/develop/guarantees.md#resumable).

**The tests.** `InterruptedWatchListTest.anOldPieceDoesNotFireASpentWatchAgain`. `LateWatchListTest.theCLibraryOfZooKeeper34IsAnsweredWithoutAPing` and `aClientThatAsksForAWholeTimeoutWithoutPingOrListHoldsNoWatch` pin who is served.
