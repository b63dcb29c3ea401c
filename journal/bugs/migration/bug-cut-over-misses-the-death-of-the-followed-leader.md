# A following import cut over without the writes of a later leader

2027-01-05 · current

The followed leader crashed, the others elected a new one, and the import said nothing. It cut over with 0 of 100 later writes, and a live client's lock was free.

**Cause.** It saw an election only in the followed server's own `currentEpoch`, which a dead or cut-off server never changes. Its other checks ran only once every member had stopped.

**Fix.** `EnsembleWatch` asks the leader for `srvr` every 20 ms, and tries the other members' election ports every second. If no leader answers while the others may have a quorum,
the import says so, and refuses the cut-over until it sees a leader again and its log has reached that leader's zxid (`LastWrite`). A member that cannot be reached counts as running.
The config node seldom has client ports, so the followed server's is found from what its process listens on.

**Cost.** ZooKeeper logs each look at an election port, and some versions each `srvr`. An ensemble that cannot be watched needs its last zxid in the cut-over file.

**Tests.** `FollowingImportTest.itDoesNotCutOverOnceTheEnsembleHasGoneOnWithoutTheServerThatItFollows`, on a real ensemble, and `LastWriteTest`.
