# A knob that no client can see stopped every server

2027-01-09 · replaced by [shared batches again](bug-a-batch-for-every-commit-stopped-foundationdb.md)

This was left over from [the check of FoundationDB's knobs](bug-a-raised-knob-stopped-every-server.md). With larger batches, set in the environment or the configuration database, a commit could get a place above 255. It then had no zxid, and stopped every server until a restore.

| Option | Verdict |
|---|---|
| Give it a number of the next version. | That version may have commits of its own, and a read at its own version must lie above it. |
| Let one commit in eight begin a batch. | Enough for ours, but another application's transactions can fill a batch too. |
| **Let every commit begin a batch.** | Chosen. The check of command lines, and its refusal to start, are gone. |

**Cost.** FoundationDB makes at least one batch for each of our commits, which costs its proxies, resolvers and logs work that its other users share.
With `bench fleet` at 500 writes a second, a write's median went from 35 and 32 ms to 80 and 60 ms, in two alternating runs of 8 s each. FoundationDB was built with -O1, and shared three cores of a crowded host with a cold server and the load.
The two builds also differ by that morning's other fixes. The highest rate was not measured.

**Test.** `FoundationDbTrapsTest.everyCommitIsTheFirstOfItsBatchThoughNoKnobIsSeenToBeRaised`. It replaces one that asked for a number for the 257th place, which cannot exist.
