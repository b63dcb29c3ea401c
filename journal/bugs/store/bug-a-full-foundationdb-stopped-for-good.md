# A full FoundationDB stopped for good

2027-01-05 · current

One client that kept creating nodes took a small FoundationDB to its limit. From then on no request was answered, no session expired, and nothing could be deleted to make room.

**Cause.** FoundationDB refuses nothing. It withholds read versions as any process's operating space shrinks, and gives none at zero. The adapter never said `FULL`.
That throttle hardly slows us on the way there, since a first attempt reads at the version of its loop's last commit.

**Fix.** Each process reads the cluster's status every two seconds (`StatusMonitor`). It calls the store full while the fullest process still has a reserve: a gigabyte, or a tenth of a smaller store (`Room`).
The servers then act as on the built-in store. At a quarter of the reserve, deferrable deletes are refused too.

**Failed attempts.** Going by the operating space alone let 474 MB into a store with room for 215, which then stalled as before: writes wait in a queue for five seconds before they count.
Calling it full by the queue and by what the process had sent did stop that. But a mere burst then got `QUOTAEXCEEDED` at 135 MB. So now such growth only waits, and is refused when the space is really gone.

**Cost.** The reserve cannot be filled. One full process makes the whole tree full, though FoundationDB might have gone on without it. A burst into a nearly full cluster can hold up writes for about ten seconds, and with them any request that shares their transaction.
Another application can still use up the reserve, and so can many servers that each begin a burst within the same few seconds. FoundationDB then needs more disk.

**Tests.** `FoundationDbServerTest.aClusterThatFillsRefusesGrowthAndGoesOnWithAllElse`; `StatusMonitorTest`, which needs no FoundationDB.
