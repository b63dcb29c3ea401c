# A dead shard held up bystanders

2027-01-09 · current

We found this by reading, while we asked whether requests for [a shard that is down](../operations/bug-ready-beside-a-dead-shard.md) could end sooner. Those must wait, since any answer would be a guess, and a hang-up would only endanger their sessions' locks.
But every request that had shared their trip to the store waited as long, though its own nodes could be read.

**Cause.** A trip fails whole, and its reads were tried again together. So were writes that shared a transaction.

**Fix.** While the store knows of unreadable keys, each session's part of a failed trip is tried again alone. The built-in store never says so, and so keeps its shared trips through an outage.

**Cost.** Until the adapter has found the dead shard, which takes about ten seconds, bystanders still wait. After that, one that shares a first attempt waits for its timeout of 5 s.

**Test.** `DeadShardTest`.
