# One server's fast wall clock ended a long TTL

2027-01-06 · replaced in part by [Long TTLs by monotonic time](../../decisions/sessions/long-ttls-by-monotonic-time.md)

With one server's clock a day ahead, a node with a TTL of four minutes went after two.

**Cause.** Whichever server won the node's slice went by its own wall clock.

**Fix.** Each tick carries its server's wall clock, and the reaper goes by the time that most live servers have reached (`AgreedWallClock`).

That still trusted a server that ran alone, and the `mtime` of a slow one. So the `StoreClock` now remembers versions for good, each to within a fiftieth of its age, and a node whose date has passed goes only if its age agrees.
To take the `mtime` from the agreed clock would have mended only a slow minority.

**Cost.** Eight bytes in a tick, from the format of 0.3 on. Up to 100 more published ages each time that the cluster's age grows by a factor of e. An outage no longer counts against a long TTL, since a lone server that
comes back a day later looks just like one that comes back at once with a fast clock.

**Tests.** `ReapingTest.oneServersFastClockDoesNotEndItEarly`, `norDoesTheSlowClockOfTheServerThatTookIt` and `norAJumpOfTheOnlyServersClockThoughAnotherThenTakesItsPlace`.

**Errors within that roughness** still ended a TTL early, by up to 7 s or 2%, since the wall clocks decided there. Reading the fix found that. To go by the rough age alone would make every long TTL 2% late, with the best of clocks.
So there is now a *store time*, which one server advances every 15 s by what its store clock has run (`LongClock`). Two minutes after a set, while its age is still sharp, the reaper dates it in that time and keeps the date with the node.
Each step is a lower bound, so no wall clock can make a TTL early. The tests are `ReapingTest.norAJumpOfAFewSeconds` and `setsThroughASlowServerThatHasGoneCountFromWhenTheyCame`.

It costs one write of some 20 kB every 15 s. Each set of such a node writes a candidate, which is scanned for two minutes, and then 16 bytes. Every change of the server on duty makes a TTL a fraction of a second later, and every outage by its length.
A set that could not be dated in time goes by the rough age: before the upgrade is confirmed, or if children of its node were deleted every few seconds for minutes after it.
A node that was last set before a load, or before the ages were kept, has only its `mtime`: see below.

**A clock that was put right again** kept such nodes for as long as it had been ahead: a day, after an error of 20 s. A tester of the fix found that. The reaper had dated its next visit by the wrong clock.
Now no visit is dated after `mtime` + TTL, and what is left of the TTL by then is waited out on the store clock (`ReapingTest.aClockThatWasAheadForAWhileDoesNotMakeItLate`).
That costs most such nodes one more visit, and one every two minutes while the wall clocks are past their end. A set that took its `mtime` from the wrong clock still waits for that date, as in ZooKeeper.

**Attempts to break it.** Before the store time, in virtual time, TTLs of 3 to 40 minutes ended at most 1.3 s late through some twenty kills of one server of two, or of the only one. With both replaced each time, and their clocks an hour further ahead, none was early, and the longest was 28 s late.

**Two tests that this fix upset.** With its first call to the store at a server's start, a test's client saw a zxid fall. That was an old reply on a connection which it had left, and the test's client now checks each connection apart.
`TimeToMoveTest` failed at some other seeds too, with or without this fix. Since [heartbeats overlap](bug-a-heartbeat-waited-for-the-one-before.md) it has passed at five other seeds, and with that call at the start.

**A node that was last set before a load or in the old format** still went by the wall clocks alone, since no store time is known for that set. Reading the fix found that.
Now the first reading of the store time, and the first after each load, note what the wall clocks show (`StoreTime.Origin`). Such a node's age is its age by them at that moment, plus the store time since.
The note can come a second or two late, so it takes the least that the clocks have shown in the last four seconds, measured against the monotonic clock (`SteadyWallClock`).
A first attempt made nodes late by a whole outage: for its first second, a new server takes a dead one's last tick for the present. So only ticks of the last second count.

The tests are `InheritedTtlTest` and `LoadTest.aLoadedTtlNodeDoesNotGoEarlyWhenTheWallClockJumps`. It costs one key, and an outage now makes such a node late.

**The note at first waited for a regular reading,** up to a minute, and took the least of two minutes. A tester of the fix broke that in three ways with real processes.
A jump and then a restart within that minute ended nodes up to 177 s early, since the least was only in memory. A clock that was an hour behind for 3 s made them 87 s late.
So did one slow clock of three at the confirmation, by 157 s: ticks of the old format carry no wall clock, so the server on duty went by its own.

Now that server looks every second whether the note is missing, and counts only moments at which every live server's tick has a wall clock.
So prompt a note would trust the first server to start after a load, and its fast clock would lose nodes. So the note says how many servers it went by, and if there are more within a minute, they may set it back, but never ahead.
It costs three small reads a second on one server, and four bytes in the note. Until the upgrade is confirmed, a jump ahead now takes effect at once where several servers run, as it did in 0.2.

**A loaded node outlasted its last child** by its TTL, up to two minutes, as in 0.2. The same tester found that. It counted from its candidate, which a child's delete replaces. Now it counts from the end of the load
(`InheritedTtlTest.aLoadedNodeWhoseTimeIsUpGoesSoonAfterItsLastChild`).

## Still open

Each has a test in `InheritedTtlTest` that is expected to fail.

**No server can tell whether most clocks were wrong already,** within a few seconds of the load or the confirmation, or of the first server's start if none ran then.
A backup of a minute ago under clocks that are a day ahead has the same bytes and shows the same times as one of yesterday under good clocks. The first must keep its nodes, and the second must not.
To give each node its whole TTL again would be safe, but would make every load late by that much, with the best of clocks. Until the upgrade is confirmed nothing can be noted.

Clocks that were behind then and are put right look like good ones that jump ahead. They make a node late by their error, but by no more than its TTL.
So does one slow clock, if its server is the first or second to start after a load and the others take some seconds more. Before the note was prompt, that also depended on which server was on duty. To let the others move the note ahead would let a jump end nodes early.

**A set in the old format has only its rough age,** which is low by up to 7 s or 2%, so its node is that late with the best of clocks. To go by its `mtime` where that age is known would let one slow server end it early.

**A load in the old format leaves no note of its end,** so its nodes still count from their candidates, and a child's delete starts up to two minutes anew.

A second tester found nothing early with good clocks, but that these nodes now share the lateness of all long TTLs. An outage of 77 s made them 78 s late, and syncs of 400 to 1,200 ms over two minutes late, where they had been 1 and 11 s late.
In virtual time, syncs of 500 ms with trips of up to 300 ms made 15 minutes into 20. We kept the fix, since an early end loses data. `InheritedTtlTest.aSlowAndUnevenStoreDoesNotMakeItLate` is expected to fail.
