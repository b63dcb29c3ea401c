# An event on a slow link was lost at a reconnect

2027-01-06 · replaced in part by [Time passed for a receipt of events](bug-time-passed-for-a-receipt.md)

**How it showed.** An event waited behind older replies on a slow link, while the client went on pinging. The link broke, the client was back in two seconds, and it never heard of a create and delete.

**The cause.** `SubscriptionGc` took a timeout and a half of the client's sending as proof of its receiving. It trimmed the log and dropped the spent subscription.

**The fix.** Nothing that a client sends on a connection proves that, so each round first saves the events of the one-shot watches that have fired (`UnconfirmedEvents`). A reconnect restores them
as watches that the client may list. An event stays until a reconnect confirms it, or until a later reply is four minutes old, or 1,000 more are saved. That reply's zxid is then noted.
A client that comes back with less, and lists a watch whose change the node cannot show, is served no more. It loses its password, its session expires in its own time, and only then is it told so.
A watch that was set again saves only creates and deletes, so a herd writes nothing. For persistent watches the log itself is kept for four minutes, or until 16 MB of later events have been sent.

**Not chosen.** To keep the spent subscription would make every writer log for it, and would count against `session.max-watches`. To hang up in order to get a list makes Curator give up leaderships.

**The cost.** New keys, written from format 3 on. One more commit in a round that has events to save. While any persistent watch has events, its session's log and the shared feed are kept for four to five
minutes, where they were kept for 3 T and 83 s, and as much may be repeated to it.

**What is left.** A client with a persistent watch that only pings sends the same bytes whether its events arrive or not, for any length of time. To keep them all has no bound, and to end its session would end
every idle one. So the last 4 kB of them are kept until a reply follows (`LastEvents`), or until a link of 1 kB a second would have carried all that was ahead of them, and four minutes more. When they overflow, each path keeps its last event of each type.
Older ones are taken as received after four minutes. `EventRetentionTest.manyPersistentEventsOutlastAnyTimeOnASlowLink` and `soTheyDoWithNothingAheadOfThem` are expected to fail.

**Why that cannot be fixed.** Take a client that only listens, is sent n events, pings for an hour and reconnects. In one run it had them all at once, and in the other none has arrived. The servers get the same bytes,
since no stock client moves its zxid at an event or a ping, or answers anything. They can replay the events, end the session, or go on. To end it expires a healthy client in the first run. To replay takes room for all n, which has no bound, since
the client need never make a request. So past some bound the second run loses events in silence. Within it the first run gets an hour's events again, which `PersistentWatchTest.anIdleClientIsNotToldAgainWhatItHadLongAgo` forbids:
that test and `soTheyDoWithNothingAheadOfThem` are these two runs, and only one of them can pass.

**Considered.** To hang up now and then, and answer the list with a new zxid, would get a confirmation. But every listener would get each event twice, and Curator would give up its leaderships. To keep the whole log for as long as a link of 1 kB a second would need
replays up to 16 MB, which may be hours, to each healthy listener with over 20 events a second. What the kernel has not had acknowledged shows nothing behind a proxy, and without one a link does not hold four minutes.

At first [they were kept without a limit of time](bug-old-events-came-again-at-every-reconnect.md).

**The tests.** `EventRetentionTest`, from `oneShotEventsOutlastAnyTimeOnASlowLink` to `aClientThatHasMissedAReplyForTooLongIsToldThatItHasExpired`.

**Attempts to break it.** [The longer retention filled a store](bug-kept-events-filled-the-store.md) under a load that it used to take, and [a session that was given up was told too soon](bug-live-listeners-were-told-expired.md).
The count of what was ahead at first left out one-shot events, so a persistent event behind 200 kB of those was lost after 330 s (`persistentEventsOutlastTheOneShotEventsAheadOfThem`).
Reading the fix showed that it counted characters, and so a third of the bytes of Chinese paths. The same test now has such paths.
