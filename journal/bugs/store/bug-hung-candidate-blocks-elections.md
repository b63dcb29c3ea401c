# A candidate whose disk hung blocked every election

2027-01-05 · current

**How it showed.** One follower's disk hung, which nobody felt. Then the leader died, or paused for a second. The sound majority elected nobody for as long as the disk hung.

**Cause.** The hung follower had the whole log in memory, and stood first. It could never sync its term, and so never win, but it asked for the votes at every tick, and each request
restarted the voters' timers. That was meant for slow disks, and had no bound. A hung voter that said "syncing" could hold a candidate in the same way.

**Fix.** In `Election`, a node waits 2.5 s in each term for other nodes' disks. Then its timer runs again, though its vote stands. The wait doubles each time that it runs out, so
disks of any speed elect a leader in the end. A node whose sync has been under way for 2 s stands only after the others have had their chance, so the usual case costs nothing.
Only timers changed: who may vote for whom did not.

**Cost.** A disk that hangs less than 2 s before an election delays it by up to 2.5 s. A candidate whose sync takes longer than that may lose its term to a quicker one.

**Tests.** `ElectionTest.aVoterWhoseDiskHangsHoldsUpNoElection` and `aLeaderThatPausesBesideAHungDiskIsReplaced`.

**Attempts to break it.** It held with two hung disks of five and a paused leader, with a hung leader beside a hung follower, and with a leader that stops beside a hung follower.
