# A leader stopped appending for good after 621 days

2027-01-05 · current

**How it showed.** With its count of ticks wound on to 2^31, a leader appended nothing more. It went on sending heartbeats, so nobody replaced it, and every write ended as unknown.

**Cause.** `LeadershipTransfer` counted the ticks since its last handover in an `int`. Once that was negative, the leader took a handover to be under way.

**Fix.** That count is a `long`. So are the others that grow for as long as a leader leads, a peer is away or a subscription lasts, in `Replication`, `Rebalancer`, `Leader`, `Election`,
`Subscriber` and `Connection`. The sum of a server's latencies overflowed a `long` after nine busy months, and is now a `double`.

**Tests.** `LongLeadershipTest`, which also watches every `int` of a node and a client for one that grows with time, and `LatenciesTest.theMeanSurvivesCenturiesOfWaiting`.

**Attempts to break it.** Four more counters, of how long a rejoin or a replica has been stuck, could wrap, and are longs now.
