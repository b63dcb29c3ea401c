# Listeners that were owed nothing were told that they had expired

2027-01-06 · replaced in part by [Where a list of watches ends](../../decisions/watches/where-a-list-of-watches-ends.md)

**How it showed.** A client with a persistent watch made no requests, and its connections were short. After six minutes it was told "expired", though it had had every event, and though its session lived a timeout more.

**The causes.** All came with [giving up a session that has lost an event](bug-events-lost-after-minutes-of-reconnecting.md).
- The subscription of a persistent watch that it had removed was never dropped, and its changes counted as never sent.
- What a connection had sent was recorded only in a round of garbage collection, which waits for the end of the list, and so for a ping.
- A server of 0.2 trims the shared feed without compacting any log first, which looked like a loss.
- A session without a password refused handshakes at once, as it does a wrong password.

**The fix.** A persistent watch that is left over makes the first round due at once. A replay is recorded by itself. Nobody is given up before the upgrade is confirmed.
A handshake for a session that has been given up waits until the store shows it expired, so "expired" is again never said early.

A listener whose connections all ended before their first ping never showed that its list would not name a watch that it had removed. [The tally](bug-short-pieces-behind-a-request.md) now shows that.

If its server crashed before it had left one, such a listener was still given up after five minutes. So it was if the events of a watch that it held waited behind a spent one's.
A tally now counts the connections in a row that ended before their lists did. Once they could have taken two minutes, the watches that have not been listed are presumed held, and so nothing stays unsent.

**The cost.** Such a client is then sent the events of watches that it has removed or spent, which Java and C drop. For a spent one nothing better can be done: a client that had the event, and one that lost it and never gets its second piece through, send the same bytes.

**The tests.** `ShortConnectionsTest`, from `anIdleSessionIsNotTakenToHaveLostTheEventsOfAWatchThatItRemoved` to `nobodyIsGivenUpForWhatAServerOfTheLastReleaseHasTrimmed`, and `EventRetentionTest.aClientThatHasMissedAReplyForTooLongIsToldThatItHasExpired`.
