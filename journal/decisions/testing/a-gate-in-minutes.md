# A gate that answers in minutes

2027-01-08 · current

## Problem

`bin/test` took 25 minutes on 32 cores, and two of the last four runs in CI had each failed in one test on real processes. Maven starts no module's tests before those of its
dependencies have ended, so the servers' tests, the store's, 149 seeds in a row and the system tests each waited for the one before. Chaos runs with sessions of 4 s shared their cores with seven other clusters.

All figures here are from a machine whose load was 120 to 300, so they are seconds of CPU.

## Who runs the tests

| Option | Result |
|---|---|
| Maven with more forks | It cannot help: the order of modules is the problem. In Maven 3.8 a module's tests cannot be run alone without installing its siblings. |
| One module that runs everybody's tests | Not tried. Tests read files relative to their module, and would share one class path. |
| Maven builds, and JUnit's launcher runs **each class** in a JVM | Our first version. Sixteen of the servers' classes took 452 s. Even an empty class takes 3 s, and each JVM compiles the server again. |
| The same with only the first compiler | Three of those classes took 54 s instead of 110. |
| Maven builds, and JUnit runs **each module** concurrently in a JVM | **Chosen.** The same sixteen took 173 s. Methods run side by side too, so a long class is no longer a long tail. |

Two classes minded company: one weighs the heap, and one failed when another thread was still starting the logging. JUnit's `@Isolated` ran the first last and alone, for over a minute, so such a class gets a JVM.
The servers' tests and the simulator's each take about 1,500 s, and the store's over 2,200, most of it for five seeds of each fault. Three minutes of 32 cores are 5,760 s, so `--quick` gives each fault two. Left to themselves the three large JVMs grew to 10 GB each, so their young generation is fixed.

The queue is a folder: a worker takes a job by making its directory. Each class that the sources have must appear in a report, so a JVM that halts with status 0 is a failure too.
We tried that, a crash, a failing `@AfterAll` and a build that fails, as `nobody` on two cores without `taskset`.

**The linters** took 374 s and made the build a chain of 78 s. Without them it takes about 43 s of CPU. So they are a job beside the tests, with an output folder of their own, which also means that `-Dlint.skip` cannot hide a file from them.
They now check the tests too, and take 320 s with only the first compiler. Of 240 findings there we mended 36, or suppressed them with a reason: arithmetic that could overflow, ignored futures, default character sets. None was a wrong test.
The others were 95 of NullAway and 109 of style, and those checks are off for tests.

## Real processes

Nearly all of their CPU is the nodes', and a third of a node's was the second compiler, with more lost in code that was being profiled for it. A node in a test seldom lives for a minute. So the system tests start theirs with the first compiler alone:

| Class, with all its processes | Both compilers | The first alone |
|---|---|---|
| `ShortChaosTest` | 746 s | 299 s |
| `ResizingChaosTest` | 674 s, 821 s | 579 s |
| `UpgradeTest` | 3,181 s | 2,246 s |

These are single runs under different loads. A starved run lasts longer, and its nodes work all the while, so the table may overstate both the costs and the gain.
`UpgradeTest` restarts a node 26 times in a row, and is the longest job whatever the schedule.

The price is that `bin/test` no longer meets what only the second compiler reorders, but in `ReleaseTest`. `bin/nightly` still does.

- **An archive of classes** took a command from 1.23 s to 0.95 s. It would need one for each set of options, so we left it.
- **Sharing more clusters** was not done. The classes that can share one already do, and the rest stop, wipe or resize theirs.
- **`ReleaseTest`** already used the common build, which is now made beside the tests' own. `UpgradeTest` must build its next release, in 33 s.

**Cores of their own.** Four cores in ten are lanes of four, each of which runs one class with deadlines at a time. Other real processes share the rest, and virtual time takes what they leave.
We first used `nice` for that. But Linux groups processes by session and weighs `nice` only within a group, and every node is a session. It also counts a core with a niced thread as busy. So it is `chrt --idle`.

## Flaky tests

- **Ports.** We suspected the reservation, and found no race in it. But the search always began at the lowest block, so a new cluster got the ports that the last one's clients might still be dialling. It now begins anywhere. We have not seen that fail.
- **Chance events.** We guessed that short chaos runs sometimes lack a case of some promise. In the two shortest, the rarest had 23 cases, and 82 unanswered writes were found committed. So that is not a likely cause.
- **Starvation is.** On cores that were several times overloaded, `status` gave up on a node after its 2 s, and `ResizingTest` failed. `ReleaseTest` ran out of its 120 s for one seed.
  And `SlowHardwareTest` saw three ephemerals outlast their sessions' last word by 10 or 11 s, just after a server had restarted. We did not trace that. A later build passed, on four cores without our other tests.
- **So are bugs.** On such cores `UpgradeTest` saw *ordered* broken: the server answered the first piece of a list of watches, with its events, before it had read the second.
- A failed test used to delete its nodes' logs, which is why [an earlier failure](../../experiments/third-round-last-testers.md) was never explained. They are now kept.

## The first whole run

On 32 nearly quiet cores, from a clean clone, `bin/test` took 9 min 58 s and 149 minutes of CPU. The store's module ended last. Two tests of 3,731 failed, and a quick run before it had shown a third.

- `RetainedMemoryTest` counted new allocation buffers of 21 and 30 MB, which the larger young generation had brought. It now asks what the collection left.
- One test [had passed by its seed](../../bugs/sessions/bug-a-busy-server-was-taken-over.md).
- One member of a real ZooKeeper did not serve for 90 s, and logged nothing. We infer that it had won an election which the others then held again, and was waiting out its `initLimit` of 120 s. The tests now let two members elect before the third starts.

`bin/test --quick` took 4 min 11 s from a clean clone, which misses its three minutes. It is bound by CPU: the servers, the store and the simulator each take about 1,400 s.

## When it had grown to 13 min 34 s

The real processes ended after nine minutes. The store's one JVM, by now 3,535 s of CPU, then ran on for four and a half, with 16 threads and shut out of the lanes' twelve idle cores.
So its fault tests have a JVM of their own, twice as many JVMs start at once, and all get every core when the real processes have ended. The lanes are as quiet as before. The gain of these three was not timed singly.

Profiles of the three large modules were flat, but the second compiler took 20 to 38% of a class's run. These are seconds of CPU, in single runs side by side on six busy cores:

| Options | `StoreDiskFaultsTest`, two seeds | `SeamDefectsTest` |
|---|---|---|
| As they were | 345 | 123 |
| Huge pages | 320 | |
| Those, and hot methods inlined only up to 100 bytes, not 325 | 267 | 89 |
| **Up to 50** | | 78 |

A whole module compiles only once, so it should gain less. Printing keys with a format string took 8% of the servers' tests, which search the store by text.
`ScratchClusterTest` has real sockets and a timeout, and took 100 to 250 s at the lowest priority. It now runs with the real processes, and so not in `--quick`.

## When it had grown to 23 minutes

See [A share of the cores for each test](a-share-of-the-cores-for-each-test.md).
