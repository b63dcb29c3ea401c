# Old events came again at every reconnect

2027-01-05 · replaced by [Time passed for a receipt of events](bug-time-passed-for-a-receipt.md)

**How it showed.** A client with a persistent watch that only listened got its last hundred events again at each reconnect, even hours later. Version 0.2 repeated only the last few timeouts' events.

**The cause.** [Those were kept for a slow link](bug-event-lost-on-a-slow-link.md) until a reply followed them, since an idle client and one that receives nothing send the same pings.

**The fix.** No stock client with such a watch goes on pinging when it receives nothing: it hangs up after two thirds of its timeout. So an event is minutes late only behind enough other bytes.
`SubscriptionGc` reckons when a link of 1 kB a second would have carried all that was sent, and drops each of the last events four minutes after that.

**The cost.** One commit when they go. A client with no timeout of its own, or on a still slower link, loses events that are later than that. One that was sent megabytes may still get old events again, for up to five hours.

**The tests.** `PersistentWatchTest.anIdleClientIsNotToldAgainWhatItHadLongAgo` and the one after it, and `EventRetentionTest.persistentEventsOutlastWhatIsAheadOfThemOnASlowLink`.
