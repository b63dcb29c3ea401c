# One server's fast wall clock ended a long TTL

2027-01-05 · current

With one server's clock a day ahead, a node with a TTL of four minutes went after two.

**Cause.** Whichever server won the node's slice went by its own wall clock.

**Fix.** Each tick carries its server's wall clock, and the reaper goes by the time that most live servers have reached (`AgreedWallClock`).

That still trusted a server that ran alone, and the `mtime` of a slow one. So the `StoreClock` now remembers versions for good, each to within a fiftieth of its age, and a node whose date has passed goes only if its age agrees.
If the slowest live wall clock gives an age within that roughness, it decides, so that good clocks end a TTL on time. Otherwise the store's clock does, which is never early.
To take the `mtime` from the agreed clock would have mended only a slow minority.

**Cost.** Eight bytes in a tick, from the format of 0.3 on. Up to 100 more published ages each time that the cluster's age grows by a factor of e. An outage no longer counts against a long TTL, since a lone server that
comes back a day later looks just like one that comes back at once with a fast clock.

**Tests.** `ReapingTest.oneServersFastClockDoesNotEndItEarly`, `norDoesTheSlowClockOfTheServerThatTookIt` and `norAJumpOfTheOnlyServersClockThoughAnotherThenTakesItsPlace`.

**Still open.** An error within the roughness is not noticed unless a live server's clock still shows it (`ReapingTest.norAJumpOfAFewSeconds`, expected to fail). To go by the store's clock alone would make every long TTL
up to 2% late, with the best of clocks. A node that was last set before a load, or before the ages were kept, has only its `mtime`.

**Attempts to break it.** In virtual time, TTLs of 3 to 40 minutes ended at most 1.3 s late through some twenty kills of one server of two, or of the only one. With both replaced each time, and their clocks an hour further ahead, none was early, and the longest was 28 s late.
