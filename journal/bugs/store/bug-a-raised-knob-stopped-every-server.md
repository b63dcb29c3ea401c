# A raised knob of FoundationDB stopped every server

2027-01-05 · current, since [a batch for every commit failed](bug-a-batch-for-every-commit-stopped-foundationdb.md)

A zxid has room for [256 places in a batch](../../decisions/store/zxids-on-foundationdb.md). If FoundationDB was restarted with larger batches under running servers, a commit could come later than that.
Its versionstamp was then in the store, and stopped every server that read it until the tree was restored.

**Cause.** The knobs were checked only when a server started. That check also took `0x100000` for zero, and did not see `+1000000` at all.

**Fix.** A commit now asks to be the first in its batch, unless a status has shown that the present commit proxies are safe (`StatusMonitor`). That leaves no window: new proxies take a recovery,
which moves the version on by a hundred million and makes every earlier transaction too old. So a status counts only for read versions within thirty million of its own. A spelling that we cannot read counts as too large.

**Cost.** Each of our commits begins a batch for up to two seconds after a recovery, and for as long as the knobs are unsafe or there is no status. The option is one that FoundationDB hides.

**What is left.** A client cannot see a knob that is set in a process's environment, or in FoundationDB's configuration database. Such a cluster looks the same as a safe one until a commit has its place, so [the guide's rule](../../../docs/operate/foundationdb.md#sharing-a-cluster) stays.
Only a batch for every commit of every cluster would cover it, at the expense of their other users too. `VersionstampMappingTest.aCommitThatCameLateInALargeBatchHasANumber` is expected to fail.

**Tests.** `FoundationDbTrapsTest.knobsThatAllowLargerBatchesAreRefusedAtTheStartAndDoNoHarmLater`, which used to expect the stop; `StatusMonitorTest` and `StartingChecksTest`, which need no FoundationDB.
