# A batch for every commit stopped FoundationDB

2027-01-09 · current

A model, testing the clients, ran 500 sessions of Go on FoundationDB. They made 760 sets a second on 0.4, and 120 after [our fix for a hidden knob](bug-a-hidden-knob-stopped-every-server.md). With FoundationDB's processes 2 ms apart, 167 a second left nothing served for 50 s. No release had this.

**Cause.** A proxy asks for its batches' versions one after another, so a batch for every commit allows one commit for each round trip. We had measured a doubled median on loopback, and had not asked for the highest rate.

**Fix.** That fix is undone, and [the check of command lines](bug-a-raised-knob-stopped-every-server.md) is back. The same run then had 161 sets a second, a median of 80 ms, and no failure.

**What is left.** A knob in a process's environment, or in the configuration database, can again give a commit no zxid. `VersionstampMappingTest` has the marked test. One idea is untried: with the defaults a batch ends at 100 kB, so a probe that shares its version with an earlier one of that size would prove them raised.

**Test.** `FoundationDbTrapsTest.withDefaultSizesTheFullestBatchFitsInAZxid` demands over 100 of our commits in one batch.
