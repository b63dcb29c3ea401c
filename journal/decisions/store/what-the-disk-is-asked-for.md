# What the disk is asked for under the main job

2027-01-10 · current

## Problem

At 100,000 writes a second three nodes wrote 290 to 430 MB a second and discarded about 100, and [the worst seconds](../../measurements/the-main-job-with-own-cores.md) followed spells of a slow disk. The goals were 200 MB, no discards, one sync that holds, and 29 µs of the store's CPU for a write.

**The discards are all but gone, and one stalled disk no longer holds up commits. The goals for bytes and for CPU are missed, and no gain in the p99 is shown.**

[A script and some counters](what-the-disk-is-asked-for.patch) ran nine clusters on 32 EPYC cores, one run for each row below. **The host stole 0.1 to 11 cores in the mean,** so trust the bytes and the counts, and compare no times between runs.

## The ledger

This is the quietest run, of 66 s with 0.13 cores stolen. Each node holds 1.2 GB of checkpoints.

| Three nodes together | MB/s | Syncs a second |
|---|---|---|
| Sections | 151.5 | 1,308 |
| The order log | 0.7 | 1,288 |
| Padding of both to 4 kB | 10.6 | |
| Checkpoints, one for each node every 33 s | 118.7 | 109 |
| Zeros for new segments, which end once the log has reached its greatest length | 37.7 | 39 |
| The file system's own | 11 | |
| **All** | **330** | |

By spans of 10 s that was 450, 376, 298, 300, 284 and 295. So the 430 after loading are zeros, and not checkpoints as we had suspected. A sync took 0.7 ms, of which the flush took over half.

## Freeing nothing

A checkpoint is now written over the file that the last one replaced (`SpareFile`), and the two names are swapped at one stroke. The file `committed` takes turns with one spare in the same way.
A log's segment or a checkpoint that is used again is no longer cut to its length, unless over a quarter is spare.

| Discards | MB/s | A second |
|---|---|---|
| Before, from the earlier entry. Our own run of the old code was overloaded by steal, and replaced few files | about 100 | |
| Now, in four runs | 2.5, 2.0, 0.6, 0.0 | 6.6, 5.9, 4.2, 3.8 |

Three of those each second are the nodes' birthmarks, which have to be new files. ext4 gives one no block if it is neither truncated nor renamed over another, and that would end them.
But it would then be empty in a snapshot, and a copy made from that would pass for the original. So they stay. We take the rest for spares that were too long for the next partition.

**Old bytes cannot pass for new ones.** A file is published only after its sync, so a torn write harms only the draft. If a disk loses a write that it has confirmed, an old block lies where a new one belongs.
So every checksum covers a random number of the file's own, and its name. Without the name, a file whose writes were all lost would be a sound checkpoint of another partition. A file without that salt is never written over, nor is one that was found damaged.
It is a form of format 0.6. `SpareFileTest` loses ranges of every place and length, and cuts the power at random steps.

| To keep the replaced file | Verdict |
|---|---|
| Rename it away first | A crash between the two renames leaves no checkpoint. |
| Give it a second link first | After a crash the spare may be the live file, and deleting a spare truncates it. |
| **`renameat2`** | Chosen. Where it is missing, the file is freed as before. |

## Writing less

| Option | MB/s | Verdict |
|---|---|---|
| As it is | 284 to 300 | **Kept.** |
| A checkpoint after three to four times the data, at a third of the pace | 212 to 224, of which 38 are checkpoints | It is in the patch, as `lab.factor=3`. It wrote zeros for two minutes, and so 323 MB/s over its 140 s. The three disks held 23 GB in place of 15, and a restart has over twice the log to replay. |
| No checkpoints at all, to see the floor | 168 to 173 | |
| Checkpoints of changed pages only | | **54 to 64% of the bytes lie in pages that have changed since the last checkpoint,** in five runs at this interval, and 88% in the one that was worst overloaded. The job's skew is too flat. With the whole files that must still be written now and then, it would write no less. Not built. |
| LZ4 for logs and checkpoints | about 210, by the [earlier 28%](../requests/the-ledger-of-a-write.md) | Values are random. It costs CPU, which is scarcer. Not built. |
| Less padding | at most 11 less | Not built. |

A node restarted in 15.7 s as it is, and in 16.9 s with the rarer checkpoints. The host was stealing about 10 and 5 cores then, so those say nothing of the difference. Restarts already miss their 5 s, so we did not make them longer for a goal that would still be missed.

**Fewer bytes would probably not end the spells.** They came 32 s apart in the quietest run, which hardly discarded, with syncs of up to 84 and 146 ms. If they are the host's flushes, they grow with what 30 s have written, and over half of that is the log.
With all files in memory and 0.4 cores stolen, the median second still had a write p99 of 36 ms, against 40 on the disk.

## One sync

| Cores stolen | Pause after a late section | Pauses a second | Early entries |
|---|---|---|---|
| 0.4, files in memory | 1 s | 0 | 99% |
| 1.0 | 1 s | 0.09 | 93% |
| 1.8 | 1 s | 0.27 | 76% |
| 10.6 | 1 s | 0.48 | 22% |
| 0.1 | one tick | 0.02 | 100% |
| 4.4 | growing | 0.34 | 93% |
| 5.9 | growing | 0.51 | 88% |

So it held on a quiet host, and failed just when the host was busy. The pause is now 25 to 50 ms, then 200 ms, and then a second, if each refusal comes within 200 ms of the last pause's end.
A server that reaches only the leader soon delays one entry a second, as before. One that did so only every quarter of a second would delay four.

## One slow disk

A follower's disk was already off the path. **The leader's was not.** A node stops reading a client's link once 16 MB of its sections are unsynced, and on the leader that link also brings the requests to order.
A section now counts only until it is synced *or has committed* (`Debts`). If most disks are slow nothing commits, so clients are held back as before. The heap's bound is the old one of four caches, past which a node leaves sections to its peers.

| `OneSlowDiskTest`, in virtual time: a stall of 1.5 s under a stream of 80 kB writes | The slowest write and fresh read |
|---|---|
| Before | 1,033 ms |
| Now | under 10 ms |

On one machine the three nodes share a disk, so the main job gains nothing by it.

## The stalls of a second or two

`StallMonitor` looks at every loop ten times a second, and logs one that had work and ended no task for 250 ms, with its stack. It also logs a pause of the whole process. It took 0.2% of the store's CPU in a profile, before it stopped listing the collectors anew at each look.

We cannot go back to the three earlier stalls, but two causes gave seconds with such a p99 here.

- **One stalled write to the disk, and then its backlog.** In the quietest run a sync took 146 ms and a commit 221. That second had a p99 of 762 ms, and the next of 1,008, though its disk was quick again. The mean sync of that second was 1.5 ms, which is why a mean would show nothing. In that run and one other the monitor found `store-sync-sections` in `pwrite` for about 300 ms.
- **Bursts of steal.** Three seconds with nine cores stolen gave a p99 of 1.2 to 2.2 s for five seconds, in a run whose mean was one core.

In both, the backlog outlasts its cause. We saw no sign of a cause in the store's own logic, but the script showed only four of the lines that each run logged.

## A crash at the start

`UpgradeTest` stopped a restarting node with "nothing is written after a torn end". The log of sections called itself open before its repair, on the thread that recovers it, and an early entry asked for a sync on the main loop in between.
Nothing was written, and the next start was sound. It is now open only after the repair. In virtual time a task is never interrupted, so no fault test could find it.

## CPU

It is still 41 to 44 µs for a write. These are shares of the three nodes at 90,000 writes a second, after 40 s of warming up. They overlap where one calls another.

| | % |
|---|---|
| Applying | 32 |
| Lookups | 12 |
| Prefetching, for those two and for checkpoints | 13 |
| Sending, with the kernel's work at both ends | 10 |
| Receiving, and checking sections | 8 |
| The two logs' threads | 8 |
| Checkpoints | 6 |
| Finding conflicts | 4 |
| Waking other threads | 4 |

Applying [has been gone over](../../measurements/what-applying-costs.md), and nothing else is large enough to give the 30% that the goal asks. We cut nothing. That will take fewer mutations for a write.

## Wrong guesses

- That uneven keys would make changed pages a small part of a checkpoint.
- That the discards made the spells.
- That a majority's rule alone keeps one disk off the path. Flow control had put it back.
- The monitor at first watched every loop, and logged each segment that was filled with zeros.
