# Events that were kept for a slow link filled the store

2027-01-06 · replaced in part by [What the socket shows of events that have arrived](../../decisions/watches/events-that-have-arrived.md) and [One horizon for the events that are kept](../../decisions/watches/one-horizon-for-events.md)

**How it showed.** Eight recursive watchers heard of 950 sets a second, on a store with a heap of 512 MB. It was full after 216 s, and refused writes for 69 s. Version 0.2 took that load for all 330 s.

**The cause.** [The log is now kept for four minutes](bug-event-lost-on-a-slow-link.md) while a persistent watch has events, where it was kept for 1.5 T. That session holds back the shared feed too.

**The fix.** For an hour after the store was full, events that a reply has followed wait for only one round. That reply's zxid is noted, so a client that lacks it is given up, and nothing is lost in silence.
Caches read after each event, so their logs are then as short as they were.

That alone did nothing for clients that only listen, as those eight did. So each round now has what it has sent *packed* (`LogPacker`): up to 64 kB of a log's entries become one compressed row, which is read and trimmed like any other.
So a listener is kept its four minutes, unless what is left is still too much.

**The bound.** Packing at first had none. A tester of the watch fixes filled the store again in three ways: with changes that an ACL hid, which were kept but not counted; with 32 listeners and paths that do not compress; and before an upgrade was confirmed.
The packer now weighs the rows that it leaves, whatever they are, and a server's sessions share a 24th of its heap in the store (`EventBudget`). No log gives way to a larger one. The shared feed is counted once, as each server reads it, and a session with no event in it just stops holding it back.
A session with no room *sheds* its oldest rounds. If its last events no longer include all that those had sent, it first notes the zxid, and a client that comes back with less and lists a persistent watch is given up.
So hidden changes cost a listener nothing, nor does anything that a reply has followed, and the note goes when the events would have gone anyway.
Until an upgrade is confirmed there is no place for that note, so past the bound a log is kept for 1.5 T, as in 0.2, and the upgrade guide says that such an event can be lost.

On real processes, with the same eight listeners and the same heap, 218,500 sets in 230 s met no refusal. Two listeners then moved, and each was sent all of those again, in order, within 1.4 s.

**The cost.** A new form of row, from format 3 on. A listener's log is read once more, and each thousand entries take a commit, for which its session waits. A client that only listens, and is among those that keep most when there is no room, loses its session at a reconnect even if it had every event: [no server can tell](bug-event-lost-on-a-slow-link.md).

**A failed attempt.** At first a server's sessions could together keep 4 MB of events, and the busiest gave up their oldest. So a listener on a server with over 400 events a second could lose events after 1.5 T, and was not told.
Reading the fix found that. It also counted the events of the shared feed once for each listener, though they are stored once.

Packs were at first committed beside the session's requests. Reading the fix showed that they then conflicted with its own writes (`packingConflictsWithNoneOfTheListenersOwnWrites`).

**Not chosen.** To copy all the shared feed's events into each session's packs would let that feed go sooner, but a herd would multiply them by thousands.

**The tests.** `EventRetentionTest`, from `busyListenersAreKeptMinutesOfEventsHoweverMany` to `aPackedLogIsReplayedFromTheClientsLastReply`, and `aStoreThatHasBeenFullKeepsNoEventsThatAReplyHasFollowed` and the one after it; `EventBudgetTest`.

**Shed events were lost over two reconnects.** A tester of the bound had a listener that was a minute behind, and it lost 13 of 185 events in silence. Its shed events were all among its last ones, so no mark was written.
The next connection sent them again, thinned them out for newer ones, and broke. Reading the code showed that a reply on that connection did the same.
Now the commit that first replaces them also saves them in a row ahead of the log, which goes when the log is next trimmed. That is when they are four minutes old again, or are shed under the usual rule.
We did not let the connection inherit the mark instead, since that ends a session whose events fit in 4 kB. It costs that row, and one more range in the first read of a session with a persistent watch.
The tests are `eventsThatHadNoRoomAreNotLostInSilenceOverTwoReconnects` and the one after it.

**A modest listener was expired for others' writes.** The same tester had one with five events a second, on a watch that nine shared, beside 1,200 sets a second on other shared watches. The shared feed can only be held back whole, so its rounds were shed and marked.
Now a server keeps a plain copy of what each listener was sent (`EventCopies`), for as long as its log would be kept. Where a mark used to be written, the copies are saved instead, and a reconnect reads them as it reads the log.
They have a budget of their own, with the same rule, so a herd cannot multiply them without bound, and no log gives way to them. Only a listener whose own events have no room there is still marked.
We did not copy them into its log: they would fall between the entries of its packs, and a log that is not trimmed is trusted to have every change of its one-shot watches too.
At first a reply dropped the copies before it. A test of the fix showed that a client which missed that reply was then expired, so they stay.
It costs up to a 24th of a server's heap, as much again of the store once logs are shed, one more encoding of each persistent event, and one more range in that first read.
The tests are in `EventBudgetTest`, from `evenIfItsOwnWatchIsShared` to `aListenerWhoseInheritedCopiesHadNoRoomIsToldThatItHasExpired`.
An attack on the fix filled a store with copies. A client that came back with a later zxid inherited none, so no budget counted them, and they went only once a connection had lasted four minutes. A reconnect now drops them with the log (`andAtOnceIfItsClientComesBackWithALaterZxid`).
The same tester saw, by reading, that a heartbeat could free the shared feed before the log's trim had committed, though copies count only as far as that. A server that died in between lost all 500 events of `evenIfItsServerDiesBeforeItHasTrimmedTheLog` in silence. The heartbeat now says so only afterwards.
Reading the fix showed that copies grow older only within one connection. So a listener that makes no request, and whose every connection is shed and then ends within four minutes, is sent them all each time, until they have no room. It used to be expired at the first of those reconnects.
