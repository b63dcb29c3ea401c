# A share of the cores for each test

2027-01-10 · current

## Problem

[The gate](a-gate-in-minutes.md) had grown to 23 minutes on 32 cores, and should take ten. In one run the real processes ended after 14 min 20 s. The store's fault tests, with 5,804 s of CPU, ran on until 23:13 and could use only 16 cores.
In another, that job had made 34 full collections and paused for 380 s, so we suspected a leak.

**We did not reach ten minutes, and did not time a whole run after these changes.** The figures below are single runs on eight cores that other work shared, at a load of 60 to 190.

## There is no leak

The job's time seemed to have jumped from 790 s. But `.ci/test-times` had held that figure since 8 January, for both of the store's jobs alike. It said nothing about the days between.

We walked everything that one case can reach at its end: `COPIES` with seed 1, on five nodes.

| Megabytes | `213412f2` | `370bffed` | `8f60db04` |
|---|---|---|---|
| The nodes' pages | 39 | 61 | 63 |
| The order logs in memory | 34 | 29 or more | 38 or more |
| The simulated disks | 22 | 29 | 32 |
| **All, with the recorded history** | 189 | 209 | 236 |
| Commits that the case made | 37,124 | 33,926 | 38,681 |

- **The pages grew most,** when they [got 24 more sizes](../../measurements/a-hundred-million-znodes.md). Each size takes a slab in each shard, which is a fixed cost: at most 1 MB a size in a real node.
- **The reused checkpoint files, our first suspect, are cleared.** They came after `370bffed`, and since then the disks have grown less than the commits. We did not weigh a case whose order log carries sections.
- The order log stays whole for as long as anybody may ask it for a count, as it should.

`RESIZE` with seed 0 ends with 383 MB, since the cluster keeps the nodes that it removed. Sixteen such cases would all but fill the old generation of 6.5 GB.
But a heap that looks full need not be. With four threads, each full collection took 4.8 GB down to between 0.6 and 0.9, and nearly all the pauses were young ones, which copy a growing cluster.

## Nodes starved their tests

`UpgradeTest` took 731 s, of which 26 restarts took 13 to 25 s each. On an idle cluster, to stop a node and start it takes 6 s.

With `sched_autogroup_enabled`, Linux shares a core among sessions. Every node is a session. All the tests' JVMs, all their commands and the linters were in the one session of `bin/test`, whose single share was spread over every core that they used.

We ran `signalbox --version` on two cores beside three busy sessions, while twelve busy processes of the caller's session ran on other cores:

| The command runs | Seconds, three times |
|---|---|
| In the caller's session | 9.9, 9.4, 9.9 |
| **In a session of its own** | 1.9, 2.2, 2.7 |

So each job on real processes now gets a session. The tests in virtual time stay behind, and together weigh as much as one node.

A waiting cluster is not free: each node of an idle one took 20 to 35% of a core, with the first compiler alone. **The CPU that `bin/test` prints leaves out the nodes that `local` starts,** since they outlive their parent.
The printed figures came to 18,900 s, and ten minutes of 32 cores are 19,200.

## The other changes

| Change | Gain by itself |
|---|---|
| `HeapMemory` on plain arrays, no wrapper around a loop's task, the replay's checks sorted once, and a count read without a lock | Four cases of layout faults took 111 s of CPU instead of 118. |
| Those, with a hash table beside the model's sorted map, and keys matched as bytes instead of text | Three classes of scenarios took 440 s instead of 464. |
| Twice the young generation for the store's faults, and 13 GB in place of 8 | With two threads and heaps in proportion, 91 collections of 9.9 s instead of 187 of 12.7 s. The CPU was the same. |
| The layout faults in a JVM apart, so that the faults can use 32 cores | Not timed. |
| A lane goes to virtual time when its own work has ended, not when all real processes have | Not timed. |

Two cases made the same number of tasks and commits before and after, with the same verdicts' counts.

## Not kept

| Option | Result |
|---|---|
| Compact object headers, with earlier promotion | 113 s instead of 111. |
| The second compiler alone | A cold case took 32 s instead of 20, and the next 7.9 instead of 5.2. |
| The nodes' ahead-of-time cache for short commands | `status` took 2.2 s of CPU instead of 2.8, and `local heal` gained nothing. It needs other options for the commands' JVM. |
| Virtual time on the lanes while they work | Not tried. It would put the deadlines at risk for a few cores. |

The profiles are flat. In the store's faults the collector took 16%, the checker 11%, and the walks of the pages' index for wide ranges 7%.
What is left for ten minutes is `UpgradeTest`, which builds a release and restarts 26 times in a row, and the cost of the nodes themselves.

## A backup that could end too soon

`BackupAndRestoreTest.everyTransferIsInItWholeOrNotAtAllAndOnlyAWholeRestoreIsServed` failed once in a whole run whose log is lost. It passed three times for us, so the cause is a guess.
The test stops a backup when that says `Copying`. The copy now takes about a second, and the whole backup under two. To start the shell that sent the signal took 110 ms, in a JVM that was not starved as above.
That shell is now started beforehand.
