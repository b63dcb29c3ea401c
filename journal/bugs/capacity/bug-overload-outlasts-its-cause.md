# An overload outlasted its cause

2027-01-06 · current

**How it showed.** On separate machines a cluster [did not recover](../../measurements/results-of-version-0.2.md#a-store-node-and-a-server-lost-at-the-peak) when it lost its leader at the peak, nor [from a cold start at the full rate](../../decisions/store/order-log.md).

**The question** is whether a backlog makes the cluster do less, so that it feeds itself, or whether there is just too little room above the offered rate to work it off.

**What was tried.** Three store nodes on a core each and three servers on two each, on an otherwise idle machine, with `bench fleet` of 2,000 sessions and 50,000 nodes. A ramp reached 32,000 writes a second, which was its last step.
Each run offered 28,900 to a cold cluster, and killed the leader after 48 s. The cold start filled the generator's queue of 274,000 requests every time.

| | requests waiting after 100 s, in three runs | best writes a second while a backlog was shrinking |
|---|---|---|
| 0.2 | 5,000, 3,000 and 96,000 | 34,000 to 35,500 |
| 0.3 | 125,000, 248,000 and 129,000 | 34,000 to 35,400 |

No session expired, and no answer was wrong. With a backlog of many seconds the cluster still did more than the ramp's peak, so these runs show no collapse. At 90% of the peak, each second that is lost takes about nine to make up.

**Not settled.** No run of 0.3 had caught up within the 50 s that were left after the leader's loss, and in one the backlog hardly shrank. Two of three did on 0.2. It may well be a cost of 0.3's fixes, which [lower the peak by about 7%](../../measurements/third-round-costs.md): at 90% of the old peak, that leaves a third of the room for catching up.

**Why it stays.** A cluster that does at most P writes a second and is offered R works off a backlog B in no less than B / (P - R). Only a higher peak shortens that, or refusing writes that ZooKeeper would queue.
So [size](../../../docs/sizing.md) a cluster for its rate with a store node missing.

**Tests.** `BacklogTest` stops a store for 4 s in virtual time, with its disks as the limit, since work costs nothing there. At 80% of its peak it catches up in 15 s, which is what that sum allows, so the backlog does not feed itself.
At 97% it takes 99 s, and `aStoreNearItsPeakCatchesUpWithinAMinute` is expected to fail.
