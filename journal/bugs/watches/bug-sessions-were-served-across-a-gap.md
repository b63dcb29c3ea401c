# Sessions were served across a gap in their events

2027-01-09 · replaced in part by [Time passed for a receipt of events](bug-time-passed-for-a-receipt.md), [An expiry for a gap gave a lock two holders](bug-a-gap-gave-a-lock-two-holders.md) and [A move copies the watch rows](../../decisions/migration/a-move-copies-the-watch-rows.md)

**How it showed.** A model, reading the guides and the tests, listed three ways in which a persistent watch lost events and was not told. Tests demanded each of those losses.

| The cause | The fix |
|---|---|
| Events that had no room counted as received [once TCP had acknowledged them](../../decisions/watches/events-that-have-arrived.md#want-of-room). A proxy does that for its client. | They leave the mark of a gap, whoever has taken them. |
| Events were dropped after four minutes, though the server's own socket still held them. | They are folded and kept for as long as it does, or else marked. The socket can show that an event has *not* arrived, and is asked nothing else. |
| [A load brings no subscriptions](bug-a-load-brings-no-persistent-watches.md), so nothing is logged until the client is back. | A listed watch that is older than its subscription is compared with its nodes (`GapSearch`). If any has changed since the client's zxid, the session is served no more, and expires. |

**Other options.** Events cannot be made from the tree, which has no deleted node's name, and shows two sets as one. To log everything after a load filled the store when we tried it.
To keep events whatever the budget [would fill it too](bug-kept-events-filled-the-store.md).

**The cost** is sessions, and so locks. A client that only listens expires if it reconnects within four minutes of events that had no room, though it may have had them all.
After a load, so does any client whose persistently watched nodes have changed since its last reply. Its list also waits for a walk over those nodes.

## What is left

- A client that reads nothing for about five minutes, and reconnects in between, still loses all but the newest events in silence. A second reader found that a test demanded this. [An attempt to mend it](keeping-unread-events-across-a-move.patch) broke `untilThenItGetsThemAll`. That patch also has the stricter tests that the reader asked for.
- Events that a proxy holds for over four minutes are still dropped in silence, but for the newest. Nothing tells that client from one that has had them. To mark the gap would end every listener at its next reconnect, and to keep them has no bound.
- After a load, a one-shot watch is compared with its node, as in ZooKeeper. It misses a node that came and went, and a request that Go or Node.js sends ahead of its list is answered first.
- If the first connection after a load breaks between its subscription and its verdict, a later change to the same node can hide the gap from the next.
- A one-shot watch that was set again while its event was on its way for over 1.5 T may get a later change's event. To mend that, each round would have to save every event of every herd. We did not build it.

**The tests.** `EventBudgetTest.butThatItsMachineOrAProxyHasTakenThemShowsNothing` and `theyAreMissedForFourMinutesOrWhileTheSocketHasThem`, `EventRetentionTest.manyPersistentEventsOutlastAnyTimeOnASlowLink`, and `LoadedWatchTest`.
