# A session that kept reconnecting lost events after six minutes

2027-01-05 · current

**How it showed.** Each handshake is a heartbeat, so a session whose connections all break at once stays alive. After 383 s its log and the shared feed were trimmed past changes that it had never been sent.

**The cause.** Logs must be bounded, and nothing was kept in their place.

**The fix.** Before the shared feed stops waiting for such a session, `LogCompaction` keeps the first change of each of its one-shot watches, for as long as the session lives. If a persistent watch has a change that was
never sent, that is noted, and the session is given up when its client lists the watch. Connections note how far they have sent, so that an idle client with short connections is not taken for one that lost something.
The list is also refused if the shared feed was trimmed before any compaction. The timekeeper does this work, because a connection that lasts a millisecond cannot.

**The cost.** Each server reads each slice of heartbeats that it wins once more every ten seconds, and a session that stays behind is compacted every 45 s.

**The tests.** `ShortConnectionsTest.aSessionThatKeepsReconnectingKeepsTheFirstChangeOfEachWatchAndNoOther` and the two after it. `HighFanOutWatchTest.theSharedFeedDoesNotWaitForEver` used to assert the loss.

**Attempts to break it.** [Some clients that were owed nothing were given up](bug-live-listeners-were-told-expired.md). Plain listeners held for 15 minutes, with timeouts of 4 to 40 s and connections of 2 s and up, and so did those whose upgrade was confirmed meanwhile.
