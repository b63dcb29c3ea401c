# A persistent watch gets events again after a reconnect

2027-01-05 · replaced in part by [What the socket shows of events that have arrived](../../decisions/watches/events-that-have-arrived.md)

**How it shows.** A client hears of a change, reconnects without having had a reply since, and hears of it again.

**Why it cannot be fixed.** Take two runs. In one the event arrives just before the link breaks, and in the other it is lost with the link. Stock clients do not move their last zxid at an event or a ping,
and a persistent watch is listed whether or not it has fired. So the servers get the same bytes in both runs, and must send the event in the second. To send nothing, as ZooKeeper does, loses it, which is worse.

**Considered.** A later zxid in the reply to `setWatches` would spare only a second reconnect, and loses events if a further piece follows.

**The tests.** `PersistentWatchTest.nothingThatAClientSendsTellsWhetherItHasHadItsEvents` shows the two runs, and `anEventThatHadArrivedIsNotRepeated` is expected to fail.
