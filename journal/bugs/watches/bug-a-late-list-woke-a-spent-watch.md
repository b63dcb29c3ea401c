# A late list woke a spent watch, and invented a deletion

2027-01-10 · current

**Who found it.** The simulator, at [seed 1058](bug-three-seeds-with-a-late-watch-list.md). The code was the same in 0.6.

**How it showed.** Node.js makes its list of watches when it reconnects, and sends it behind the requests that have waited. Here those took 2.7 s.

| Seconds | Frame |
|---|---|
| 54.17 | `getChildren` sets a watch on `/run/nests/0` again. The waiting list names that watch too. |
| 55.97 | It fires: `DELETED`. |
| 55.98 | `exists` sets a watch for the znode's return. |
| 56.45 | `getChildren` asks for a watch, and gets `NONODE`. |
| 56.85 | The list arrives. |
| 56.91 | The same `DELETED` comes again. |
| 56.92 | A third `DELETED` comes, with a zxid at which nothing happened. |

**The causes.** There were two.

1. Only a watch's subscription knew that it had fired since the list was made. The failed read dropped that subscription, so the list armed the watch anew.
   An earlier fix had kept the subscription from a failed read, but only if the watch was presumed held. Two rounds of garbage collection dropped that one as well.
   A persistent watch that had been removed ahead of such a list was taken for one whose events were lost, and its session was ended.
2. A list infers a deletion from a missing znode, and gives it the version at which it looked. That was later than the `exists`, so it fired that watch, which had been set after the real deletion.
   This needs no first cause: any list that comes after two pings did it.

**The fix.**

1. A connection remembers when each restored watch fired or was removed, even after it has dropped the subscription. A piece leaves out the watches that went after its zxid. This replaces the exception for presumed watches.
2. An inferred change fires no watch that a read on this connection has set. The feeds bring such a watch all that it is owed.

**The cost.** For Go and Node.js, about 80 bytes for each restored watch that has since been dropped, until the connection ends. The budget for watches does not count those.

**Not taken.** To keep the subscriptions until the list has come would keep them for good for a busy Node.js client with no list, and every change to their znodes would be logged for it.

**After an import** no watch is restored, so at first none was remembered, and a list that was over T late met the first cause. The first connection after an import now remembers any watch that it drops, up to 4,096 of them (`LoadedWatchTest.aListThatLateRepeatsNoEvent`).

**The tests.** `LateListRepeatTest`. `norIfItsWatchHadBeenSetAgainAndNotPresumed` has the seed's frames. With the fix, the seed's run is the same until its list arrives, and passes.
