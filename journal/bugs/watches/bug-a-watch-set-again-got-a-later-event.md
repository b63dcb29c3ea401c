# A watch that was set again got a later change's event

2027-01-09 · current

**Who found it.** A model reading the guides, which admitted it.

**How it showed.** A client on a slow link set a watch again while its event was on the way, and lost both frames. At its reconnect it was told of a later delete, and not of the set.

**The cause.** Such events were not saved before the log was trimmed, so that a herd would write nothing.

**Options.** To be exact, every event must be kept, since the client may have stopped reading at any. That is about 170 bytes for four minutes each, or 2 GB at 50,000 events a second. To keep the logs for as long within the budget would take the room of listeners, which are hung up on when they have none.

**The fix** is partial. A session saves every event while it has fewer than 16 saved, in the commit that each round makes anyway.

That did nothing for a busy session. But a client that has stopped reading soon stops setting its watch, so the event that matters is the last.
A log is trimmed one round late. So that event now waits for a round, and is saved if no other has followed it. A herd that keeps firing still writes nothing.

**The cost.** Up to 16 more rows for a session in a round, and an object for each of its first events.

**What is left.** A client may get the later event if it sets the watch again unread and that fires too, or if over 16 of its watches fall quiet in one round. Only the first option mends that.

**The tests.** `EventRetentionTest.aBusyWatchThatWasSetAgainGetsItsFirstChange` and `soDoesAQuietOne`. The one between them is expected to fail.
