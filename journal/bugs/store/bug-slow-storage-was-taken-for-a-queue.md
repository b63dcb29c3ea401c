# Slow storage was taken for a queue

2027-01-10 · current

A model, testing [the window for dear reads](../../decisions/capacity/a-window-for-dear-reads.md) before its release, delayed the storage process of an idle FoundationDB by 80 ms and killed one server of two. 442 of 500 sessions were lost, where 0.6 lost none. Dead sessions' locks went at T + 30 s, and at 40 ms a multi of 2,000 sets was refused. A busy neighbour on the cluster did the same, and so did delaying all of it while the servers ran.

**Cause.** The base time of a trip could not pass that of a fresh version, which comes from other processes. Anything beyond counted as a queue, so the window stayed at eight queries. The base also rose only at exactly that size, which a backlog kept it from reaching.

**Fix.** `BaseTrip` measures it. At the start of each second of the wall clock, windows that see a wait send a quarter as much, for 250 ms or so. If trips take as long as before, that time is the base. If they change, the base rises by 10 ms at most. A store whose reads are about as quick as its versions is never probed. A probe leaves some of the queue, so the tolerated waits went from 25 and 60 ms to 20 and 45 ms. A window now keeps its size for a second after it was last full.

`BaseTime` and `Lulls` also measure with less room, but they time whole batches, above this window. They would count the wait in it.

**What failed.** The figure is the longest wait in a modelled store of 8,000 queries a second under eight overloaded servers. Ticks and the sums of counts, which no window holds, take three quarters of it.

| Rule | Longest wait |
|---|---|
| The base is bounded by a version's time, as before | 107 ms |
| A probe's mean is the base | 397 ms. The queue drains too slowly, and the base climbs to its limit. |
| The same, with room cut from what is in use, and a longer drain | 419 ms |
| **It rises fully only if trips are steady, and the tolerated wait does not grow with it** | 245 ms, and 129 ms on average |

**Cost.** That longer queue under overload. A window takes one or two seconds to learn that a busy store has become slow. Servers whose clocks disagree probe apart, and may take each other's queue for distance, up to 300 ms. Storage that is slower than that still gets the least window.

**Test.** `DearReadsTest`: `aWideMultiPassesWhenAllReadsOrSomeBecomeSlow`, `aDeadOwnersLocksGoInTimeWhenTheStoreBecomesSlow`, `storageThatBecomesSlowUnderLoadIsNotHeldBack` and `theQueueOfManyServersNeverPassesForDistance`.
