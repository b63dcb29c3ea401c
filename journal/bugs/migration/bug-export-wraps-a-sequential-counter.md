# An export wrapped a sequential counter

2027-01-05 · current

After `/queue/n-4294967301` here, ZooKeeper gave `/queue/n-0000000006`, so a new contender for a lock would sort before its holder.

**Cause.** The count of children was cast to ZooKeeper's 32 bits.

**Fix.** ZooKeeper cannot hold the number, so the export names the node and writes nothing. With `--force` it warns instead.

**Test.** `ExportTest.aSequentialCounterThatZooKeeperCannotHoldIsRefusedUnlessForced`.
