# Events that were kept for a slow link filled the store

2027-01-06 · current

**How it showed.** Eight recursive watchers heard of 950 sets a second, on a store with a heap of 512 MB. It was full after 216 s, and refused writes for 69 s. Version 0.2 took that load for all 330 s.

**The cause.** [The log is now kept for four minutes](bug-event-lost-on-a-slow-link.md) while a persistent watch has events, where it was kept for 1.5 T. That session holds back the shared feed too.

**The fix.** For an hour after the store was full, events that a reply has followed wait for only one round. That reply's zxid is noted, so a client that lacks it is given up, and nothing is lost in silence.
Caches read after each event, so their logs are then as short as they were.

That alone did nothing for clients that only listen, as those eight did. So each round now has what it has sent *packed* (`LogPacker`): up to 64 kB of a log's entries become one compressed row, which is read and trimmed like any other.
Every listener is kept its four minutes, however many and busy they are, and in a full store too.

On real processes, with the same eight listeners and the same heap, 218,500 sets in 230 s met no refusal. Two listeners then moved, and each was sent all of those again, in order, within 1.4 s.

**The cost.** A new form of row, from format 3 on. A listener's log is read once more, and each thousand entries take a commit, for which its session waits. Paths that do not compress take up to 16 MB for each listener that has a log of its own, which is eight for a watch at most.

**A failed attempt.** At first a server's sessions could together keep 4 MB of events, and the busiest gave up their oldest. So a listener on a server with over 400 events a second could lose events after 1.5 T, and was not told.
Reading the fix found that. It also counted the events of the shared feed once for each listener, though they are stored once.

Packs were at first committed beside the session's requests. Reading the fix showed that they then conflicted with its own writes (`packingConflictsWithNoneOfTheListenersOwnWrites`).

**Not chosen.** To copy the shared feed's events into each session's packs would let that feed go sooner, but a herd would multiply them by thousands.

**The tests.** `EventRetentionTest`, from `busyListenersAreKeptMinutesOfEventsHoweverMany` to `aPackedLogIsReplayedFromTheClientsLastReply`, and `aStoreThatHasBeenFullKeepsNoEventsThatAReplyHasFollowed` and the one after it.
