# A server waits for memory, and for TCP

2027-01-10 · current

## Problem

A write of the main job cost the servers about 100 µs and 10.2 kB of garbage, and the goals were 84 µs and 4 kB. [Two rounds of trimming](the-ledger-of-a-write.md) had found no slow method. We looked for a cost in the structure.

**There is none that is large. Half is TCP, and much of the rest is waiting for memory.** Three small changes were kept. The full job on the EPYC shows no gain from them, and both goals are missed.

## How to see one microsecond

Three identical servers under one `fleet`, on the same cores at the same time, differed by 5%. So that cannot show most of what follows. [The patch](waiting-for-memory-switches.patch) has two better instruments.

- **Switches.** Each change lies behind a bit that flips at random every 134 ms, or 537 ms in the first two runs. `phases.py` reads each thread's clock at every flip, and fits the differences between neighbouring phases. Two minutes give a standard error of 0.6 µs, even on a machine with a load of 120.
- **A JVM's options** cannot be switched. `split.py` samples servers that run side by side, and divides their loops' time in user mode by that in the kernel, which does the same work for each. Identical servers then differed by 3%.

Neither machine has counters of cycles. Unless it says otherwise, a figure is from eight crowded cores of a Xeon, with one store node. Switches ran in one server of two loops at 13,000 to 20,000 writes a second, and options in three servers of one loop at 6,000 each.

## The ledger

This is the full job at 115,000 a second on 32 EPYC cores, about a minute after its start. The host stole cores, and the cluster was often behind. The ranges are over the four servers of two clusters.

| µs for a write | |
|---|---|
| Serving loops, in the kernel | 46 to 60 |
| Serving loops, in our code | 39 to 47 |
| The store's client: its code; the kernel | 4.5 to 4.9; 2.8 to 3.1 |
| Owners, timekeeper and collector | 4 to 9 |
| Compilers | 1.5 to 4.5 |

A profile of one server on the Xeon, with 15,000 sessions at 25,000 a second, divides it further. It too was behind.

| Share of the server | % |
|---|---|
| Sending: 3.3 calls for a write, of which loopback's delivery is nearly half | 27 |
| Receiving: 2.8 calls, and the wait of epoll | 13 |
| Decoding calls, and beginning their steps | 8 |
| Queries of writes and reads | 2 |
| Deciding; encoding transactions | 5.5; 2.5 |
| Answers to reads, with the steps that follow them | 7 |
| Outcomes of commits, likewise | 7 |
| Events; heartbeats and sweeps | 2.5; 1 |
| The store's client; owners; timekeeper | 8; 3; 2 |
| Collector; compilers | 3; 4 |

So to build queries and transactions straight as bytes could save a part of 10%. It was not built. [The kernel's part](../../experiments/the-floor-of-a-socket.md) is one call for each frame.

[A chain of loads](waiting-for-memory.c) shows why all is slow. On the Xeon a miss took 142 ns even within 8 MB, so the shared cache was of no use, and 294 ns within 512 MB. On small pages it took 238 and 491. Sixteen side by side took 11 to 28 ns each on huge pages.
A turn's system calls empty a core's own cache. So whatever a request touched in the last turn is a miss again in the next.

## What was kept

| Change | Gain by itself |
|---|---|
| **Compiled code on huge pages.** The launcher had asked for them only where the heap could have them too. | In two runs the loops took 4% and 2% less. Their time in user mode fell by 6% in the second, and by 6% and none in two clusters on the EPYC. The store and the generator have the option too, and were not measured. |
| **A turn's links are prefetched,** 32 at a time and one reference deeper in each pass, before they are read and before they send. | 3.4 ± 0.9 µs in one run, and 1.2 ± 0.8 in a longer one. |
| **A session remembers the last watch that it looked up.** An event, the read that follows and its answer each went from the map to its table, an entry, the watch, the path and its bytes. | 1.4 ± 0.9 µs, and 1.2 ± 0.6. |

### All three, on the full job

f6c633e6 took three turns with itself less those three changes, on 32 EPYC cores that ran nothing else. No stage counted as quiet, and no answer was wrong.

    bin/measure signalbox --limit 80 --rates 100000

| At 100,000 a second | Without | With |
|---|---|---|
| The servers' µs for a write | 118 / 111 / 115 | 125 / 112 / 114 |
| The store's | 44.3 / 43.1 / 43.2 | 46.4 / 44.3 / 40.9 |
| The generator's | 59.4 / 56.8 / 58.1 | 64.4 / 59.1 / 57.2 |
| Write p99, ms | 48 / 39 / 27 | 210 / 34 / 50 |
| Stolen cores | 0.33 / 0.03 / 0.12 | 3.4 / 0.10 / 0.03 |
| A sync, ms | 2.3 / 0.8 / 0.8 | 1.8 / 0.8 / 3.0 |

**That shows no gain.** The Xeon's figures would make about 5 µs, which is less than the runs differ, so it may also be that the EPYC gains nothing. The changes stay because they are small, and each gained in two runs on the Xeon.
To settle it, run the switches on a quiet EPYC for two minutes, at a rate that the cluster holds.

## What was not

| Option | Result |
|---|---|
| Prefetching through one shared loop over an interface, for links, reads, pages, commits and feeds | All of it together gained 1.0 ± 0.5 µs. In passes by depth it gained 0.5, 1.9 and −0.6. The prefetching itself then took 6% of the server. |
| [That with a loop for each place](waiting-for-memory-prefetch.patch), as a patch to 548db437 | Links gained as above. All the rest gained 1.0 ± 0.9, for 150 lines in twenty classes. |
| Less garbage | We added 4 kB to each write, and the loops took 0.6 ± 0.3 µs more. With the collector's share, **the goal of 4 kB is worth about 2 µs.** |
| A heap three times as large | The loops took the same. |
| The parallel collector | 8% less in all, but it [pauses](huge-pages-for-the-heap.md). |
| G1 with a young generation of 24 MB, for short pauses | 13% less in user mode, and 8% in all. It paused for 8 to 27 ms, three times a second. |
| Shenandoah, with generations and without | Within 2% of ZGC. It has short references too, so the others' gain is probably that they have no barrier on loads. |
| Idle owners are not woken for each watermark | 0.2 µs of theirs. |
| A beat of 3 ms | 2.8 µs of the server and 3.9 of the store at 13,000 a second. With full loops, 0.8 and 0.3. It costs each request a millisecond or more. |
| A beat of 1 ms in the generator | 3.6 µs of its own at 6,500 a second for a thread, and 1.1 at 10,000. It would add to every latency that it reports. |
| Huge pages for `malloc`; no unrolling or vectors; `TypeProfileLevel=222`; other prefetching of allocations; full object headers | Nothing beyond the noise. |

## The compilers after a backlog

We stopped the store for 0.5 s at the start of the second, third and fourth of four spans of 10 s. The servers were a minute old. This is one run, and the last row is from another without stops.

| Options | Compilers' CPU in each span, s | The loops' CPU |
|---|---|---|
| As they are | 1.9, 2.1, 1.7, 0.4 | 1 |
| `FreqInlineSize=120`, `InlineSmallCode=1000` | 0.8, 1.1, 0.5, 0.5 | 1.02 |
| `PerMethodTrapLimit=1`, `PerBytecodeTrapLimit=1` | 1.4, 1.4, 0.8, 0.6 | 1.03 |
| Both limits at 0, so that no branch is left out | About half, all the time | 1.06 |

The compilers were as busy before the first stop as after it, so this shows the stops' own cost poorly. A branch is left out only until it is first taken, and the third stop cost little whatever the options.
Less inlining halves the compilers' work, but at the main job's rate 2% of the loops is more than that within ten minutes. **The options stay.**
We know of no option that keeps only untaken branches, and leaves the other guesses.

## Wrong guesses

- We expected prefetching to save a tenth, since first touches are 12% of the profile and the machine can overlap ten misses. Why most of that time only moved, we do not know. Indirect calls are predicted well here.
- We took the first run with huge pages for a gain of 5%, before we knew how far identical servers differ.
- One local cluster stopped answering altogether. The switch for the beat had given `Math.clamp` a minimum above its maximum, which ended the loops. That code is only in the experiment.
- The switches also ran on the EPYC, but the host stole eleven cores, and the cluster was overloaded throughout. So **no switch has been measured on a quiet machine.**
