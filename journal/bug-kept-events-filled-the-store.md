# Events that were kept for a slow link filled the store

2027-01-05 · current

**How it showed.** Eight recursive watchers heard of 950 sets a second, on a store with a heap of 512 MB. It was full after 216 s, and refused writes for 69 s. Version 0.2 took that load for all 330 s.

**The cause.** [The log is now kept for four minutes](bug-event-lost-on-a-slow-link.md) while a persistent watch has events, where it was kept for 1.5 T. That session holds back the shared feed too.

**The fix.** For an hour after the store was full, events that a reply has followed wait for only one round. That reply's zxid is noted, so a client that lacks it is given up, and nothing is lost in silence.
Caches read after each event, so their logs are then as short as they were.

That alone did nothing for clients that only listen, as those eight did, and the store had to fill first. So a server's sessions may now together keep 4 MB of events for longer than a round, which is about 15 MB in the store.
Past that, a session with more than an equal part gives up its oldest rounds. After the store was full, one that keeps over 16 kB waits for only one round, as in 0.2. Its [last events](bug-event-lost-on-a-slow-link.md) are kept in any case.

**The cost.** A busy listener on such a server that is further behind than its part when its link breaks gets only those of the older events, and is not told (`busyListenersAreKeptMinutesOfEventsHoweverMany` is expected to fail). To end its session in place of that would end the session of every such listener at its next reconnect.

**Attempts to break it.** At first a session gave up all its rounds once the server was past 4 MB. So 32 listeners that each heard one long path a second lost a minute's events on a link that was 140 s behind, though there was room for 180 s
(`busyListenersAreKeptAsMuchAsThereIsRoomFor`). Still to try: a bound that grows with the store, whose size no server knows, and the bytes that the kernel has not had acknowledged, which show a slow link unless a proxy hides it.

**The tests.** `EventRetentionTest.busyListenersKeepOnlySoMuchInTheStoreTogether`, and `aStoreThatHasBeenFullKeepsNoEventsThatAReplyHasFollowed` and the one after it.
