# A guess dropped a list of watches

2027-01-09 · current

**Found by** a model that read the code, and shown by another. 0.5 has it.

**How it showed.** A hand-written client with the short handshake listed 3,000 watches at an older zxid than its handshake's. Both pieces were answered with OK. It got none of 3,000 events, and then read the change. With 1,000 watches it got all.

**Cause.** Go can send [the rest of an old list](bug-the-rest-of-an-old-list-ended-a-new-one.md) beside a new one, and that may name a watch which has fired since. So [we passed over](../../decisions/watches/what-a-list-of-watches-cannot-show.md) any piece that had an old zxid, the short handshake and a session with over 120 kB of watches. All three are traits of Go, and none shows that another list will come.

| Option | Verdict |
|---|---|
| Serve every piece as ZooKeeper does. | No watch is lost, and it is the least code. But Go gets a spent watch's event again, and a watch that it has set again fires for the change before. |
| Set an old piece aside, and serve it if no new list comes. | Its events wait for three pings, and the pieces need room meanwhile. A client whose pieces have different zxids still loses the old ones. |
| Pass a piece over if an earlier connection saw a list with its zxid. | A client that always lists at one old zxid loses its watches at its second reconnect. |
| Leave out each watch that the last connection's filter of held watches lacks. | That filter also lacks a watch that was never set, or that was wrongly ruled out. |
| **Leave out only a watch that is on record as spent.** | Chosen. |

We built only the last.

**Fix.** Every watch that a piece names is armed, unless the store has two records against it:

- An earlier connection answered a full piece of a list that is no older.
- The last connection fired or removed this very watch after the piece's zxid, the client has had a reply since, and it has not set the watch again.

Such a client has had the one event that it asked for. The other watches of such a piece are examined at the handshake's zxid, since their client has had all events through there. If the piece names a watch that the session does not know, it keeps its own zxid.

**Cost.** An old piece waits for one read of the store. The record holds the last 1,000 spent watches, and a server that crashes may leave none. Without it Go gets an event again, as it always could when both lists have one zxid. So it does for a node that it had watched while missing, and now watches for its data.

**Tests.** In `InterruptedWatchListTest`, the four cases of `aWholeListAtAnOlderZxidSetsAllItsWatches` fail on 0.5. `anOldPieceDoesNotFireASpentWatchAgain` and `norOneThatHasBeenSetAgain` fail with the first option. On real processes the hand-written client got 3,000 of 3,000 events.
