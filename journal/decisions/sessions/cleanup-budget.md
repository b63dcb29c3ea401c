# Cleanup reads within a budget

2027-01-05 · current

## Problem

A step that ends a session read up to 2,000 of its ephemerals, and a loop may have 512 such steps under way. Clients choose how long a
row is, so with 8 kB paths that is 8 GB. The dead sessions stay in the store, and a server that ran out of heap would do so again after
every restart. We found this by reading the code. `CleanupMemoryTest` then showed that 40 sessions made a server hold 10 to 21 MB at once,
which was all that they had left behind.

## Options

We weighed these on paper and built only the last.

| option | why, or why not |
|---|---|
| Let a scan have a limit in bytes | That is the cleanest, but it changes the contract and every store, and does not bound the nodes that a step then reads. |
| Run fewer endings at once | A slow store needs all 512: with commits of 500 ms, 24 at a time would end only 48 sessions a second. |
| Size each page by the rows seen so far | A client can put its short paths first. |
| **Reserve the worst case, and give back the rest after the read** | Ordinary rows take up much room only while they are read, which is brief beside their commit. |

## Choice

Each loop has a weighted semaphore of 128 MB (`ReadBudget`). Before it reads, a step reserves what its rows could be at their longest. Once
it is decided it keeps only what it really holds. An ending first looks for 32 ephemerals, which reserves 2 MB, and for four times as many
whenever that shows no end to them. So a session with up to 2,000 still loses them all in one transaction.

We measured how long after the timeout the last lock went, in virtual time, on one server with reads of 1 ms.

| sessions | locks each | commit | before | after |
|---|---|---|---|---|
| 2,000 | 20 | 5 ms | 2.07 s | 2.06 s |
| 1,000 | 20 | 500 ms | 3.61 s | 3.62 s |
| 400 | 100 | 5 ms | 1.62 s | 1.63 s |
| 400 | 100 | 500 ms | 3.61 s | 3.65 s |
| 1 | 40,000 | 5 ms | 1.34 s | 1.36 s |

A reservation leaves out ACLs. At 64 kB a node they would make every large step run alone, so we let them overdraw the budget instead. That, and the fixed size, [later exhausted a small heap](../../bugs/capacity/bug-work-under-way-exhausted-a-small-heap.md).

The other background work needs no budget, because only a fixed number of its steps can be under way. By calculation, at the longest paths
and ACLs, the removal of watches reads 8 MB at once, the reaper 33 MB of reminders and 512 nodes, a quota's recount 128 nodes, and the
trimming of the shared feed 150 MB. Catching up is different, because many sessions can read a page at once. It was bounded later, by [scans with a limit in bytes](../capacity/byte-limits.md).

## Wrong guesses

We expected the test to count one expiry for each session, and it counted 71 for 40. A scan queued a session whose ending was still under
way, and the second ending, which found nothing to do, was counted too. A scan now leaves those out.
