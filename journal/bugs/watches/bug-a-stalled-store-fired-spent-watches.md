# A stalled store fired spent watches

2027-01-06 · current

**How it showed.** The simulator, seed 23. A Java client with a timeout of a second reconnected and sent its list, and the store stalled for 4.5 s. It was then sent the events of two watches that it had spent.

**The cause.** [A client that sends nothing but lists](../capacity/bug-empty-watch-lists-keep-the-store-full.md) for four timeouts has its other watches presumed held. The time in which its one list waited for the store counted as such.

**The fix.** It must also have had over eight lists or logins in a row answered that named no further watch.

**The test.** `WatchListTest.aLongOutageBeforeAListHasItsTurnFiresNoSpentWatch`.
