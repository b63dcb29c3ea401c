# Slow syncs filled the order log, and all service stopped

2027-01-09 · current

**Found by** a model, testing the store on slow disks with default sizes.

**How it showed.** Three nodes held 1.1 or 1.4 GB, each sync took 400 ms, and a client set 0.7 MB a second. After seven minutes nothing committed for 54 and 82 s.

**Cause.** Two guesses met. The leader [carries sections in the order log](../../decisions/store/one-sync-for-a-commit.md) at a rate that assumes checkpoints of 32 MB a second. But a checkpoint synced after each megabyte, which here made it 2.5.
Tests of slow disks had little data, and tests of much data had quick disks.

**Fix.** The leader carries nothing while half of the log's room is in use, whatever holds the checkpoint up. And a checkpoint writes as much between two syncs as its least pace allows in the time of one, up to 16 MB.
That time is taken from the last file's renaming, which has next to nothing to write. The time of its own syncs would not do: on a disk that is short of bandwidth it would grow with each step, and hold up the logs.

**Cost.** While the log is half full, a commit takes two syncs in place of one.

**Tests.** `AilingNodeTest.writesGoOnThoughNoCheckpointEndsForMinutes` and the next.
