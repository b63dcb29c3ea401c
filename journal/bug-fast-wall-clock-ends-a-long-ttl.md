# One server's fast wall clock ended a long TTL

2027-01-05 · current

With one server's clock a day ahead, a node with a TTL of four minutes went after two.

**Cause.** Whichever server won the node's slice went by its own wall clock.

**Fix.** Each tick carries its server's wall clock, and the reaper goes by the time that most live servers have reached (`AgreedWallClock`).
A server that runs alone is still trusted, and so is the `mtime` of the server that took the last set, as ZooKeeper trusts its leader's.

**Cost.** Eight bytes in a tick, from the format of 0.3 on. Of two servers, the slower clock counts.

**Test.** `ReapingTest.oneServersFastClockDoesNotEndItEarly`.

**Attempts to break it.** A slow clock on the server that took the set still ends the node early (`ReapingTest.norDoesTheSlowClockOfTheServerThatTookIt`, expected to fail).
That server could take the `mtime` of such a node from the agreed clock, which has not been tried.
