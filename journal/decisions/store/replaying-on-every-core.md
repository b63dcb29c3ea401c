# Replaying on every core, while the log is checked

2027-01-10 · current

## Problem

At 105,000 writes a second with 3 million znodes, a store whose nodes were all killed took 10 to 19 s to its first write. One restarted node took 17 to 34 s to serve. The goals are 5 and 8 s.
**Both are still missed.** The whole store now returns in a little over half the time, which is before clients with a timeout of 18 s leave. No format changes, and checkpoints are written as before.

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
2. **The scan hurries if the store waits for it.** Keeping step would delay a vote by a slow load. So if a peer has the data, and for half a second there is no leader or no majority, the scan runs to its end and the replay reads again. It also does so once the memory has reached its mark.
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

**The main job on 32 EPYC cores of their own,** with [a script](timing-a-return.py). A follower is away for 8 s, and 20 s after it serves all three are killed. Each table has three turns of each side.

    WARM=40 python3 journal/decisions/store/timing-a-return.py CHECKOUT DIR one all

| Changes 1 to 3, and 6 | Before | After |
|---|---|---|
| All are killed: the second node serves, s | 19.1, 13.8, 15.1 | 7.8, 8.2, 8.4 |
| The third | 45 or more, 18.1, 23.9 | 18.6, 12.6, 10.7 |
| A lone client's longest wait | Its server closed its connection | 9.5, 9.6, 9.5 |
| One is killed: until it serves | 24.0, 17.1, 22.3 | 24.9, 17.1, 14.1 |
| Cores stolen | 1.2, 0, 0.1 | 0.1, 0, 0 |

FINAL

Changes 4 and 5 by themselves have one run on each side, on the Xeon beside others' work. One node served after 27.5 s without them and 16.9 s with them. Its own log took 7.0 and 5.0 s, and the fetch 9.5 and 5.0.
The worst second during the fetch had a write p99 of 0.7 s without them, and 1.7 s with them: on one machine the returning node takes the others' cores and disk.

## What stands in the way

| | Measured | What it would take |
|---|---|---|
| The bytes | Three nodes read at 1.75 GB a second from their third second to their eighth. | Less log, or a disk for each. |
| The CPU | During a return the machine had three to five idle cores, and the node used three to five. | Less log, or cores for each. |
| Cold code | The first 700 MB of checkpoints take 4 s of CPU, and the rest about 1. C2 takes 5 s, and 10 with the catching up. | Compiled code in the cache, which JDK 25 does not keep. With ZGC it keeps no profiles either. |

## Not chosen

| Option | Why not |
|---|---|
| Checkpoints without a pause, after once the data and not once to twice | By arithmetic a quarter less to read and a third less to apply, for half as many checkpoints again. They are a third of what the disk is asked for, and the main job's p99 follows that. Not run. |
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

- That faster replay would mend one node's return. It gained nothing for that until the batches and the fetch were changed too, since the node was waiting, and not working.
- That the scan should hurry whenever a peer is behind. A busy peer often is for a moment, and the node then read its log twice.
- That loading was bound by the disk or the memory. It is bound by the compiler, and more threads in profiled code only burn more CPU.

## Tests

`ReplayTest`, `SideBySideTest`, and `CatchingUpTest.aReplicaThatMissedMuchKeepsSeveralQuestionsUnderWayAndFetchesLittleTwice`. In virtual time the store's tests have two lanes for each shard, which run one after the other.
