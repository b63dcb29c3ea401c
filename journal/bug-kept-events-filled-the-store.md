# Events that were kept for a slow link filled the store

2027-01-05 · current

**How it showed.** Eight recursive watchers heard of 950 sets a second, on a store with a heap of 512 MB. It was full after 216 s, and refused writes for 69 s. Version 0.2 took that load for all 330 s.

**The cause.** [The log is now kept for four minutes](bug-event-lost-on-a-slow-link.md) while a persistent watch has events, where it was kept for 1.5 T. That session holds back the shared feed too.

**The fix.** For an hour after the store was full, events that a reply has followed wait for only one round. That reply's zxid is noted, so a client that lacks it is given up, and nothing is lost in silence.
Caches read after each event, so their logs are then as short as they were.

That alone did nothing for clients that only listen, as those eight did, and the store had to fill first. So a server's sessions may now together keep 4 MB of events for longer than a round, which is about 15 MB in the store.
Past that, or after the store was full, a session that keeps over 16 kB waits for only one round, as in 0.2. Its [last events](bug-event-lost-on-a-slow-link.md) are kept in any case.

**The cost.** A busy listener on such a server that is over 1.5 T behind when its link breaks gets only those. To end its session in place of that would end the session of every such listener at its next reconnect.

**The tests.** `EventRetentionTest.busyListenersKeepOnlySoMuchInTheStoreTogether`, and `aStoreThatHasBeenFullKeepsNoEventsThatAReplyHasFollowed` and the one after it.
