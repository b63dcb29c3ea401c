# A large multi starved on the store's false conflicts

2027-01-05 · current

**How it showed.** A multi deleted 36,000 nodes that nobody touched, through a server 10 ms from a store that took 110,000 sets a second. It had no answer after 45 s.

**The cause.** The built-in store remembers recent writes in a table of fixed size, and takes a full bucket for a conflict. For 150,000 keys that were read two seconds ago that is nearly certain.
No node had changed, so no mark could help, and nothing limited the retries. Cleanups, which honour no marks, can do the same to a wide multi.

**The fix.** A heavy multi that has kept failing for 20 s in which the store worked, is refused with `BADARGUMENTS`. The refusal commits a receipt, so it and an earlier attempt cannot both take effect.
We did not hang up, because Curator would send the multi again.

**The cost.** ZooKeeper would have carried it out. The application must split it.

**The test.** `StarvationTest.aWideMultiThatCanNeverCommitIsRefusedAndNoEarlierAttemptLandsAfterwards`.

**Attempts to break it.** An ordinary multi of 200 steps was refused because what it read had been out of reach for 25 s, while the servers' ticks went on. Now only those executions count that reached a commit or outlasted their version,
each for 10 s at most, and a heavy pipeline that has been cut down to one light call is never refused (`StarvationTest.aWideMultiIsNotRefusedForAnOutageOfWhatItReads`). Another server's giving up always counts, since its answer does not say why.
