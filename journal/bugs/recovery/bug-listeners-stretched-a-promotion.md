# Listeners stretched a planned promotion

2027-01-09 · replaced by [A move copies the watch rows](../../decisions/migration/a-move-copies-the-watch-rows.md)

**Who found it.** A model testing the operator's tools. It came with [the fix that takes listeners along](../watches/bug-a-gap-gave-a-lock-two-holders.md), so no release had it.

**How it showed.** With the standby 80 ms away, neither cluster served for 52 s. Every Curator client gave its session up, and a lock had two holders. Ten caches of a busy subtree were enough, or 300 quiet listeners.

**The cause.** After the final stop, `ListenerScan` read the whole shared feed, and then each session's log, 200 rows for two round trips.

**The fix.** All its reads go side by side, up to 32,000 rows at once (`ReadRounds`). A long log is cut into parts by zxid, the newest first, and a part is skipped once newer events have filled the share.
It reads each watch's own history in place of the shared feed. A round that outlasts its version is tried again at a quarter of the size.

**Not chosen.** To read before the stop would need a second pass for what was trimmed or packed meanwhile. No stored record says which events a client has confirmed.

**Results.** On real processes the two cases now take 5.9 s and 2.9 s, once each. We did not run 60,000 listeners.

**The cost.** The command holds all sessions' events at once, up to 96 MB before compression, besides the histories.

**The test.** `LoadedWatchTest.theListenersOfAFarStoreAreReadInSeconds`.
