# A layout that was given up made the store refuse every write

2027-01-05 · current

**How it showed.** `force-rejoin` gave up the end of the order log, with a new node's admission in it. From then on every write was refused, though `status` said that the store served.

**Cause.** The nodes' identity files kept the lost layout, and gossip spread it. Clients cut their bundles for it, and the leader, whose log lacked it, refused them.

**Fix.** A leader that hears of a later layout than its log's appends its own again under a later epoch still (`Layout.after`). It keeps the lost layout's new members, its next id and its format, since disks may have those.
If a lost layout and a real one have the same epoch, a node takes the one in its own log.

**Test.** `OperatorTest.aStoreTakesWritesAfterAForceHasGivenUpALayout`.

**Cost.** None.

**Attempts to break it.** It held in [the same random runs](bug-force-rejoin-did-not-end-some-waits.md), which added and removed nodes before the force.
