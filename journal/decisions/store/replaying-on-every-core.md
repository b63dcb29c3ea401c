# Replaying on every core, while the log is checked

2027-01-10 · current

## Problem

At 105,000 writes a second with 3 million znodes, a store whose nodes were all killed took 10 to 19 s to its first write. One restarted node took 17 to 34 s to serve. The goals are 5 and 8 s, and that a backlog is worked off at 90% of the peak rate.

**The first two are still missed.** The whole store takes writes after 8.4 to 9.9 s in place of 15.6 to 17, which is before clients with a timeout of 18 s leave. One node takes 14 to 21 s, which is no better than before.
The backlog of that outage goes at 87 to 94% of the peak, so the third was missed in one run of three. No format changes, and checkpoints are written as before.

## Where a start's time went

We killed such a store after 90 s, and started one node from copies of its disk on six Xeon cores. It had 1.36 GB of checkpoints and 2.1 GB of sections, and two shards, as `local` gives it.

| Stage | Before, s | What bounded it | Now, s | What bounds it |
|---|---|---|---|---|
| The launcher and the JVM | 1.4 | One thread. ZGC takes 0.35 s of that to commit the heap. | 1.4 | The same |
| Loading checkpoints | 3.0 | The disk, which the scan of the log shared | 1.7 | Cold code, for its first second |
| The replay | 5.0 | Two shards, beside three idle cores | 3.0 | The six cores |
| MB read | 5,480 | | 3,505 | |
| CPU, s | 26 | | 27 | Applying takes about 9, the compilers 6 and loading 4 |

**The limit.** The disk gives 2.3 GB a second, so one node needs 1.5 s of it. Its 20 s of CPU after the JVM's start are 2.5 s on eight cores. With the JVM's start and an election, that is about 4.3 s on a machine of its own.
Three nodes on one disk must read 10.5 GB, and got 1.75 GB a second. **That is 6 s, so no design that checks every byte meets the goal on one such machine.**
A node that was away for 8 s must also fetch, log and apply what it has missed by then, which is 50 MB for each second. That takes about 40 s of CPU in all, and the main job leaves three to six of the 32 cores idle.

## What was built

1. **The replay takes its sections from the scan** (`SectionScan`). One thread reads a piece of 16 MB while up to three parse the one before. The order log hands over its committed entries as soon as it has read them, and the scan goes on whenever the shards have nothing to do.
   **Everything else still waits for the end of the scan:** votes that rest on sections, answers to peers, appends, trimming and reports. So the node trusts nothing new, and damage shows before anybody relies on it. [The earlier attempt](reading-the-log-once.md) let those go on, and had a rule for each.
2. **The scan hurries if the store waits for it.** Keeping step would delay a vote by a slow load. So if a peer has the data, and for half a second there is no leader or no majority [that can commit](../../bugs/store/bug-a-loading-node-did-not-stand-in.md), the scan runs to its end and the replay reads again. It also does so once the memory has reached its mark.
3. **Lanes,** from that attempt, but eight in all. Each has its own `Pages`. A load, or a batch of over 1 MB, runs them side by side. Whoever is free takes the next lane, the shard's own thread too. Slabs are half as large, so that no more memory lies partly used than with four shards.
4. **Batches of 16 MB until the node has caught up.** With 2 MB, a node on a busy machine used 1.5 cores beside four idle ones. Each batch waited some milliseconds for its slowest thread to get a core.
5. **Up to six questions for sections are under way** (`FetchAhead`), at one peer that is not the leader. Their number grows with quick, large answers, and halves with a slow one.
6. Smaller things, none of which was timed by itself:
   - A node of `local` keeps to its share of the cores only once it serves.
   - A group of one page is loaded in one step.
   - Two classes of the JDK are loaded early. Their loading, by another thread, had discarded all compiled code of the load 0.7 s into it.
   - An heir does not wait its 0.5 s for a voter that says that it is still starting.

A follower that has refused an early entry now also syncs the next sections at once. It used to wait 3 ms for another early entry, though the leader had just paused those. So each refusal delayed two commits, and `OrderingEarlyTest` had passed by the luck of its seed.

## Figures

**One node from its image,** in seconds until it had replayed. The sides took turns, with no steal. Colleagues used the other cores, and the disk.

| | Before | Now |
|---|---|---|
| Two shards | 8.4, 8.9, 8.4 | 7.1, 6.6, 6.9 |
| Four shards, the default | 8.6, 7.6 | 5.9, 5.9 |
| By steps, one run each: before; the scan alone; four lanes; eight | 8.9 | 7.6; 6.6; 6.9 |

Six cores are full with four lanes, so those runs cannot show what eight gain.

**The main job on 32 EPYC cores of their own,** with [a script](timing-a-return.py). First comes a surge of 5 s. A follower is then away for 8 s, and about 20 s after it serves all three are killed.
The sides took turns, with at most 0.1 cores stolen. No session expired, and each run's audit of all znodes passed. The fix for a hung peer came afterwards, and bears on none of these faults.

    WARM=10 python3 journal/decisions/store/timing-a-return.py CHECKOUT DIR cost:6 one 18 all

| | 8906c73a | Now | Goal |
|---|---|---|---|
| All are killed: a lone client's longest wait, s | 16.3, 15.6, 17.0 | **9.7, 8.4, 9.9** | 5 |
| The second node serves, s | 13.9, 17.7, 13.4 | 8.1, 7.5, 8.1 | |
| The third | 20.1, 21.7, 21.1 | 11.8, 10.5, 12.3 | |
| The p99 is under 0.4 s again, from the kill | 37, 31, 30 | 25, 23, 26 | |
| That backlog, in thousands of writes a second | 91, 96, 109 | **137, 141, 131** | 135 |
| The surge's backlog | 157, 168, 181 | 160, none was left, 169 | 135 |
| One is killed: until it serves, s | 18.2, 19.8, 18.5 | **20.8, 14.3, 18.4** | 8 |
| The worst second's write p99 meanwhile, ms | 78, 106, 135 | 114, 145, 422 | |
| The usual second's, ms | 30, 39, 23 | 31, 29, 26 | |

With only changes 1 to 3 and 6, on another host, the longest waits were 9.5, 9.6 and 9.5 s. One node took 24.9, 17.1 and 14.1 s, against 24.0, 17.1 and 22.3.
Changes 4 and 5 by themselves have one run on each side, on the Xeon beside others' work. One node served after 27.5 s without them and 16.9 s with them, and the worst second's p99 was 0.7 and 1.7 s. **The table does not bear that gain out, but does show the cost.**

**How a backlog is counted.** It lasts while over 100,000 requests are in flight, where about 5,000 are usual. Its rate is the writes acknowledged in those seconds, without the second in which the outage ends. The generator sends nothing while 5 s of requests wait.
The peak is taken as 150,000, of which the load is 70%. A search in a cold cluster found only 131,000, and the surges themselves got 114,000 to 150,000, with the generator's threads full. Deep queues make larger batches, so a backlog can go faster than that peak.
Against the best three seconds in a row of the same run, the outage's backlog went at 77 to 81%.

After a surge the old code is as quick, so [the work on sessions that are behind](../requests/a-session-that-is-behind.md) shows no gain on one machine. After an outage the old code's clients had all left, and came back at once.

## What stands in the way

These are from one run with `-v`, in seconds from the start of the processes. The whole store was back in 9.5 s in that run, and one node in 18.3.

| All are killed | Stage | What bounds it |
|---|---|---|
| 0 to 2.0 | The launcher and the JVM | One thread. The disk is idle. |
| 2.0 to 3.2 | The load begins | Cold code. Only two to six cores are idle. |
| 3.2 to 7.3 | The rest of the load, and the replay | **The disk.** Three nodes read about 2 GB a second, beside 6 to 13 idle cores. |
| 7.3 to 8.2 | Rejoining, and the election | Timers, and cold code |
| 8.2 to 9.2 | The lone client gets its answer | A million requests wait, and the compilers take ten cores. |

By the table below, each GB of a node's log costs 1.8 s. **With no log at all the first write would still come after about 5.5 s.**

| One is killed | Stage | The node's cores |
|---|---|---|
| 0 to 2.5 | The launcher and the JVM | 1.5 |
| 2.5 to 4.6 | The load | 4 |
| 4.6 to 10 | Its own 2.3 GB of log. It then votes, and logs new writes. | 4 |
| 10 to 16.6 | It fetches what it has missed, with its main thread 60 to 90% busy. | 3.5 |
| 16.6 to 18.3 | It applies what it has logged since. | 4 |

That is about 60 s of CPU beside the main job, which leaves four or five more cores idle in scraps. **If it got all of those, it would by arithmetic still need 9 s.** Even with half the log and no absence it took 10.5 s.

**The backlog lacks CPU.** Only two or three cores are idle, one of which the launcher keeps for the disk's interrupts. Its first two whole seconds get 39,000 to 116,000 writes, and its last three 168,000 to 175,000.
A replay compiles none of a store's code for serving, so in the first five seconds the compilers take about four cores. The store takes eight, where it later needs six for more writes. A warm-up would move that work into the outage.

## Less to replay

[A patch](replaying-on-every-core.patch) has knobs that the script turns in a running cluster. Each cost is a span of 6 or 7 s, taken in turns. **Each return is one run.** Two clusters made these rows. We left out the first span with no checkpoints, which came just after a surge.

| Checkpoints | The store's cores | MB/s written | The middle second's p99, ms | Log, GB | All: the first write, s | One: it serves, s |
|---|---|---|---|---|---|---|
| None | 4.05, 4.14 | 163, 161 | 22, 27 | | | |
| Without a pause | 4.35, 4.70, 4.34 | 293, 270, 280 | 36, 40, 25 | | | |
| And with half the rests between blocks | 4.43, 4.64, 4.59 | 354, 306, 336 | 27, 47, 32 | 1.5 | 7.9 | 17.6 |
| *The second cluster:* without a pause | 4.53, 4.54, 4.48 | 289, 282, 286 | 23, 25, 20 | | | |
| And with an eighth of the rests | 4.44, 5.09, 4.89 | 379, 524, 516 | 35, 23, 20 | 0.8 | 7.0 | 13.3 |
| **As they are,** from the table above | | 293, 274, 289 | 31, 29, 26 | 2.1 | 8.4 to 9.9 | 14.3 to 20.8 |

A block's rest does not count the time to make it, so checkpoints go at under 0.8 of the log's pace. Under this load they therefore hardly pause as it is.
The quickest pace costs the store a tenth more CPU and the disk 80% more writes, for good, and **it still misses both goals.** Its p99 cannot be told from the noise. So we kept the pace. It is the lever to pull if the margin to 12 s proves too thin.

| Also run | Outcome |
|---|---|
| The third node starts only once two serve, at half the rests | The first write came after 7.5 s in place of 7.9. The third then took 22.8 s in place of 14.8. It could help only where nodes share a disk. |
| A returning node copies its partitions, as it does if its checkpoints are deleted | 29.2 s, of which 17 were the copy. That goes a piece at a time, on one or two cores. A quick copy would be the least work of all, but it would take the peers' CPU, and new fault tests. |
| 24 lanes, short time slices for their threads, and clients' sections dropped until the scan ends | 15.2 s for one node, all three together. That is within the usual range. |
| Sections are kept for a peer only until it has synced them, and not until its checkpoint | It ran only together with half the rests. It can save no more than a node keeps for its peers, and they stop at 2 GB. |

**Why a write takes 500 bytes of log.** By [the ledger](../requests/the-ledger-of-a-write.md), 223 are the client's data and 102 the rest of its znodes' rows. Events take 59, receipts about 50, lists 49 and heartbeats 26. Compression saves 28%, but is a new format.

**When a returning node is a copy again.** It counts for commits from the end of its scan. To stand in for a lost disk it also needs what it has missed on its own, though not in its memory. That came 1.7 s before it served, which is not worth another state.

## Not chosen

| Option | Why not |
|---|---|
| Checkpoints of changed pages | [Over half of the pages change](what-the-disk-is-asked-for.md) between two. |
| Checkpoints that are images of pages | Loading is 2 s of CPU once it is compiled. Images would be a quarter more to read, and a new format. |
| Pages that outlive the process | It would trust memory that a crashing process has written, and does nothing after a loss of power. |
| Pass over what a later entry overwrites | It needs the whole log in memory, and a lookup for each run, which is most of what applying costs. Not built. |
| No old versions during a replay | [A tenth](../../measurements/what-applying-costs.md) of applying. |
| Vote once the last segment is checked | It would hide the election, which takes 0.3 to 0.9 s. But a leader would then take writes that it cannot log yet. |
| A small heap at first | The load began 0.3 s sooner, in one run. The heap would have to be committed and put on huge pages later, under load. |
| The compilers' options | Lower thresholds took 8.5 s, no delay of profiling 7.9, C1 alone 11.0 and C2 alone 9.8, against 7.7 in the same minutes. |
| Keep spare segments through a restart | A returning node writes about as many zeros as sections. Not tried. |

## Wrong guesses

- That faster replay would mend one node's return. Beside the main job it gets about four cores, however many threads it has.
- That sections kept for peers were much of the log. With half as many checkpoints again, and none kept, it was still 1.5 GB.
- That the scan should hurry whenever a peer is behind. A busy peer often is for a moment, and the node then read its log twice.
- That loading was bound by the disk or the memory. It is bound by the compiler, and more threads in profiled code only burn more CPU.

## Tests

`ReplayTest`, `SideBySideTest`, and `CatchingUpTest.aReplicaThatMissedMuchKeepsSeveralQuestionsUnderWayAndFetchesLittleTwice`. In virtual time the store's tests have two lanes for each shard, which run one after the other.
