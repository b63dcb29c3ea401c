# A listener of a fast stream expired at its next reconnect

2027-01-09 · current

**Who found it.** It was the known price of [an earlier fix](bug-a-replay-never-caught-up.md). 0.4 served such a client on, whatever it had lost.

**How it showed.** A client that made no request heard 30 MB of events in 150 s, and lost its session when it reconnected. The store had room for them all.

**The cause.** Events were shed after 16 MB, and a fast listener was not sent on, because a long replay could not end. That had five causes.

| Cause | Fix |
|---|---|
| New changes waited in the heap, and then went to the link all at once. A link that stayed full for a timeout was closed as deaf. By reading, that is what ended the earlier entry's connections. | A replay pauses while the link is full. Past 1 MB it leaves new changes in the log, and reads them when it gets there. A link that takes bytes is not deaf. |
| No round ran meanwhile, so the log grew unpacked and filled the store. | It is packed during the replay. |
| A compaction overtook the reader, which hung up. | It reads on among the folded events, unless a mark says that one ahead of it is lost. |
| A compaction kept 64 kB, or nothing. | It keeps the newest events that fit. The sessions that lag share as much room as one server has for events. |
| A drain ran out of time behind a replay, which then began again. | It answers the list with the zxid that the replay has reached. |

So the rule for fast streams is gone. Events stay while there is room, up to a million or 256 MB, since Java queues without a bound what its program has yet to handle.
By reading, a replay of a shared watch could also have missed in silence what was trimmed under it. Each of its pages now checks that.

**Results.** Eight stock Java listeners heard 0.45 MB/s of random names each, over links of 1 MB/s, with heaps of 700 MB. In 500 s each was sent on two to seven times. None had a gap or expired, where four had expired before.
But their replays filled the store for a minute, and 71 writes were refused. A replaying session's log counted against no room, so the others took that too. It is now charged as it is packed.
One further run, of 340 s, had no refusal. That proves little, since its listeners were sent on at other times, and the charge has no test of its own.

**An attempt to spare the repeats.** A server can [keep the answer to the list back](keeping-a-lists-answer-back.patch), and send it as its last frame, which confirms all before it. Only the first reconnect then needs a long replay.
In 400 s those listeners got 1.4 times their events, against 1.5 to 1.6 without it. But any client that awaits that answer would hang, so we left it out.

**The cost.** Those listeners used to stay connected and up to date. Now they get each event twice, and were up to 16,400 changes, or over a minute, behind. A replay after a break may be sixteen times as long. The store may hold another twelfth of a server's heap.

## What is left

A listener whose events have no room is still made to reconnect. If its socket is a whole round behind then, they are shed, and it expires at its next reconnect. [No frame of its own can help](../../decisions/watches/what-no-server-can-tell-of-events.md). Several fast listeners on slow links may still fill a small store with their replays. A crash in mid-replay begins that again.

**The tests.** `EventRetentionTest.norDoesItExpireAtAReconnect`, `LongReplayTest`, and `ShortConnectionsTest.andManyForAsLongAsThereIsRoom`. Three of `EventBudgetTest`, from `oneThatKeepsUpKeepsItsConnection` on, are expected to fail.
