# Events that were kept for a slow link filled the store

2027-01-05 · current

**How it showed.** Eight recursive watchers heard of 950 sets a second, on a store with a heap of 512 MB. It was full after 216 s, and refused writes for 69 s. Version 0.2 took that load for all 330 s.

**The cause.** [The log is now kept for four minutes](bug-event-lost-on-a-slow-link.md) while a persistent watch has events, where it was kept for 1.5 T. That session holds back the shared feed too.

**The fix.** For an hour after the store was full, events that a reply has followed wait for only one round. That reply's zxid is noted, so a client that lacks it is given up, and nothing is lost in silence.
Caches read after each event, so their logs are then as short as they were.

**The cost that stays.** The store must have been full once, for up to a round. And the events of a client that only listens, as those eight did, are kept as long as ever. To drop them would either lose them on a slow link,
or end the session of every such client at its next reconnect. A refused write is the least harm, and [the guide to sizing](../docs/sizing.md) has the room that they need.

**The tests.** `EventRetentionTest.aStoreThatHasBeenFullKeepsNoEventsThatAReplyHasFollowed` and the one after it.
