# A watch that was set again got a later change's event

2027-01-09 · current

**Who found it.** A model reading the guides, which admitted it.

**How it showed.** A client on a slow link set a watch again while its event was on the way, and lost both frames. At its reconnect it was told of a later delete, and not of the set.

**The cause.** Such events were not saved before the log was trimmed, so that a herd would write nothing.

**Options.** To be exact, every event must be kept, since the client may have stopped reading at any. That is about 170 bytes for four minutes each, or 2 GB at 50,000 events a second. To keep the logs for as long within the budget would take the room of listeners, which are hung up on when they have none.

**The fix** is partial. A session saves every event while it has fewer than 16 saved, in the commit that each round makes anyway.

**The cost.** Up to 16 more rows for a session, and an object for each of those events.

**What is left.** A session with more events in four minutes may still get the later one.

**The tests.** `EventRetentionTest.soDoesAQuietOne`. The one before it is expected to fail.
