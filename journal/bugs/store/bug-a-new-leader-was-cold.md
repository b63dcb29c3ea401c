# Writes paused for over a second, because a new leader was cold

2027-01-06 · current

**How it showed.** After the store's leader was killed or frozen, clients' writes paused for 0.6 to 1.45 s, where the guide says half a second. It was worst at each cluster's first failover, with six nodes and their clients on four cores.

**Not the protocol.** Virtual time shows no change. These are the longest pauses of a client that reads and commits, over 200 seeds each, in milliseconds:

| The leader is | Median in 0.2 | Now | Most in 0.2 | Now |
|---|---|---|---|---|
| killed | 19 | 21 | 74 | 88 |
| frozen | 217 | 217 | 239 | 235 |
| cut off | 216 | 217 | 274 | 238 |

**Cause.** Traced on real processes, a successor was elected after 0.2 to 0.3 s every time. A kill is no quicker than a freeze there, since the dead process's links closed only after 0.3 s. Then the new leader's loop stood still, twice over:

- It allocated the resolver's tables, which took 80 ms, and by the gaps in its ticks up to 230. They have 55 MB, since [a fix](../sessions/bug-a-racks-cleanups-aborted-each-other.md) enlarged them.
- It ran the leader's code for the first time. The JVM loaded or generated about a hundred classes on that thread, mostly for lambdas, over 370 ms. Once the follower gave this leader up for silent.

**Fix.** A node makes its tables when it starts, and keeps them from term to term. It empties them only if entries of its own last term were lost.
And a starting process runs three imaginary order logs through an election and some commits, on a thread of its own (`Rehearsal`), so that the code is linked before it is needed.

**Result.** A cluster's first kill had cost 0.54, 0.88, 1.23 and 1.26 s in four runs. It now costs 0.29, 0.39 and 0.48 s in three, at loads of 125 to 230 on 32 cores, and a freeze 0.30 to 0.38 s. Version 0.2 took 0.52 s for its first kill.

**Cost.** Every node holds those tables, where only the leader did. A start takes some more of the processor, which nothing waits for.

**Failed attempt.** A rehearsal of the leader's own classes alone left the election and the passing of messages cold, and pauses of 0.53 and 0.71 s.

**Later.** The [ahead-of-time cache](../../decisions/requests/warming-up.md) links that code too, so the rehearsal and its test were [deleted](../../decisions/store/a-cheaper-store.md#the-code).

**Tests.** `FailoverTest.aNewLeaderHasItsTablesAlready`, which counts the bytes that a failover allocates, and `theRehearsalGetsAsFarAsOrderingBundles`. No test times real processes, since on a shared machine it would fail by chance.
A machine that has no processor to spare can still take longer than half a second.

**Attempts to break it.** The tables that a node keeps between its terms held, by reading: what stays in them is from no later than any read version that the new term accepts.

**Later runs** of the independent check, with six nodes and their clients on four cores, had pauses of 0.81 and 0.87 s after the leader's kill. We then traced twelve failovers under that check's clients, on four cores at a load of 120 to 195.
Eight kills cost 0.09 to 0.23 s, and four freezes 0.25 to 0.33 s. The election began when the dead process's links closed, after 50 to 140 ms, or after 200 ms of silence. No step stood out, so the long pauses did not come back to be traced.

**Still open: slow syncs.** They do bring such pauses about, and those runs shared a disk with other work. The vote, the new leader's first entry, a write's data and its entry are synced one after another, and some wait for a sync that is under way.
In virtual time:

| A sync takes, ms | A commit | After a kill | After a freeze or a cut |
|---|---|---|---|
| 10 | 21 | 43 to 67 | 243 to 262 |
| 50 | 100 to 142 | 252 to 299 | 427 to 473 |
| 100 | 212 to 293 | 601 | 713 |
| 150 | 331 to 407 | 901 | 967 |

No protocol keeps half a second on every disk, since a commit must be synced. Ours keeps it up to syncs of about 70 ms. To overlap those syncs would move that limit and not remove it, and we did not try: earlier changes to elections lost writes.
`FailoverTest.soItDoesWithSyncsOfFiftyMilliseconds` passes, and `andWithSyncsThreeTimesAsLong` is expected to fail.
