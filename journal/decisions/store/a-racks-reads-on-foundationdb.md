# A rack's reads on FoundationDB

2027-01-10 · current

## Problem

A lost rack has 60,000 ephemerals, and 3.5 s in which they must go. [One core of FoundationDB removes about 1,000 a second](../capacity/a-window-for-dear-reads.md). We counted each server's queries by their keys and threads, during `bench rack-loss`.

- A cleanup read two znodes for each ephemeral: itself and its parent. The rack has only 300 parents.
- A server whose metrics had been scraped read up to 1,500 znodes a second, to estimate the size of the data. With four servers that was over half of all reads at rest. A tree of millions would never let it stop.
- Cleanups make one commit for each session, which is a tenth of all commits meanwhile.

## Options

| Option | Verdict |
|---|---|
| End many sessions in one transaction | By arithmetic, 32 at a time save 27% of the reads and of the mutations. But one new watch or heartbeat aborts all of them, and a lock's next waiter sets a watch just then. Not built. |
| Scan a directory's znodes in one range | It wins the benchmark, whose directories hold only the dead. A real rack is a twentieth of the fleet. Not built. |
| Delete without reading the znode | Its ACL says who may hear of the delete. A copy beside its owner's row would be a new format. |
| Read the whole rack before it is due | A version lasts 5 s. And what a core reads in 1.5 s takes it several seconds to commit, with every heartbeat behind that. So a server still has only as many under way as its window allows. |
| **Let cleanups keep one version for half a second, and make each scan once** | Chosen (`SharedScans`). Each session still commits alone. |
| **Walk 100 znodes a second for the estimate** | Chosen, where reads are dear. |

In virtual time, 1,000 sessions of 20 ephemerals under 300 parents, on two servers, scanned a parent 19,377 times before and 5,949 times now (`DearReadsTest.aRacksSessionsShareTheirLooksAtParents`). The walk read 10,000 znodes in 10 s, and now reads 892.

On real processes the gain is small. FoundationDB had two cores, which other work shared, and there were four servers. No live session was lost in any run. Each figure is of one run.

| The last ephemeral went, after the timeout | Before | Now |
|---|---|---|
| A third of a rack, in turn, at a load average of 38 to 74 on 32 cores | 9.5 and 9.8 s | 9.0 and 5.6 s |
| A sixth, at 42 | | 5.6 s |
| A whole rack, at 29 | | 22 s |
| A whole rack, at 60 to 170 | 33 and 36 s with metrics scraped, and over 100 s without | 61 s |

The last row shows only how crowded the machine was. In the row before it FoundationDB took 48 s of CPU, so 3.5 s would need about 14 cores. We had no such number to spare.

## Costs

A cleanup's version may be up to a second old when it begins, so it is a little likelier to conflict. A server keeps up to 4 MB of scans. The estimate follows a change 20 times more slowly.

## What stands in the way

Each ephemeral still costs one read and nine mutations, and its watchers read too. `DearReadsTest.aRackGoesInTimeOverASmallStore` is still expected to fail: its store answers 3,000 queries a second, so 18,000 ephemerals take 6 s at one query each.
