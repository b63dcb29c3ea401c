# Writing less, and returning sooner

2027-01-10 · current

## Problem

At 100,000 writes a second three store nodes wrote 300 MB a second for 61 MB of mutations: in one span of 40 s, 215 of sections, 55 of zeros for new segments and 40 of checkpoints. The goal was 200.
An unpaced checkpoint reached 136 MB a second, where a million writes a second need 400. And a restart took 14 to 17 s under load.

**Everything below ran on four cores of a machine whose load was 17 to 120 on 32 cores.** Trust the bytes, and not the seconds.

## What is written

Three copies of 61 MB are 183, so 200 leaves 17 for all else. We counted under `bench store`, with 7,000 values of 8 kB a second on 1.2 GB of data. That is about the main job's log and data. There was one run on each side, in spans of 30 s, of which these are the last four.

| Three nodes together | 0.5 | Now |
|---|---|---|
| Written, MB/s | 324, 347, 310, 311 | 324, 312, 292, 283 |
| Of that, the segments that were filled | 172 | 172 |
| Checkpoints | 106, 120, 110, 113 | 137, 119, 93, 99 |
| New files of 64 MB, filled with zeros | 16, 14, 1, 1 | 2, 5, 6, 1 |

**The goal is missed, and the gain is hardly more than the checkpoints' own chance.** Zeros are mostly written while the log first grows to its greatest length, in the first minute. The lasting cost is checkpoints, at two thirds of the log. About 20 MB a second are padding and the order log.

| Option | Verdict |
|---|---|
| Keep old segments for three times the data, in place of 16 | **Chosen.** More than 16 are trimmed at once if the data is over 500 MB. They take no more room than the log had at its longest, and a tight disk still keeps none. |
| Checkpoint half as often | It would save 55 MB a second, and double the replay. A quick return asks for the opposite. |
| Write checkpoints over the files that they replace | It saves discards, but no writes. A block's checksum covers only its offset, so an old block would pass for a new one after a lost write. That needs a salt, and so a format. Not built. |
| Pad to 512 bytes, not 4 kB | It saves at most those 20. The JDK refuses direct writes below the file system's block, and a disk with sectors of 4 kB would read before each write. Not built. |
| Begin each sync in a new block | It halves the padding, but a quiet log would take 4 kB for each write. Not built. |
| Compress sections, or checkpoint only what has changed | The only ways to 200 that we see, besides shorter mutations. The first takes CPU, which is scarcer than the disk. The second is a redesign. Neither was measured. |

## Freeing on another thread

A deleted file shrinks by a megabyte at a time, with [pauses for the logs' syncs](store-wake-ups.md). Those were on the thread that writes the next checkpoint. `SpaceReclaimer` now has them, with the same rule.
If over an eighth of the disk's free room is waiting, the caller frees at once, so a tight disk misses nothing. A plain deletion, as of the spare segments at a start, now goes the same way.

[A driver](writing-less.java) replaced files of 12 MB, beside a log that synced 36 kB every millisecond. It has no shard to wait for.

| Three turns each | 0.5 | Now |
|---|---|---|
| Unpaced, MB/s | 142, 144, 123 | **581, 562, 427** |
| The log's p99 meanwhile, ms | 1.4, 1.4, 3.9 | 3.2, 2.5, 4.5 |
| Unpaced, at a load of 190 | 113, 91, 91 | 288, 321, 241 |
| The log's p99 if both are held to 110 MB/s | 3.4, 5.2, 7.3 | 3.0, 15.0, 6.4 |

So a checkpoint that must hurry now does, and the logs feel that. We did not time a whole node's checkpoint.

## The order log's room

The order log had 256 MB at most. A checkpoint fell due after 32 to 64 MB of it, and was paced to end within a third of the room. With much data that set the rate of checkpoints, whatever the sections were.
It now has a quarter of the heap if that is more, and above 32 GB of memory the heap grows to 4 GB. What is kept for a slow peer grows alike, or that peer would have to copy after a restart.
By arithmetic that halves those checkpoints from 8 GB of memory on, and quarters them at 64 GB. **It still drives them, only later.** To end that, old entries would have to leave the heap. The main job on three nodes should gain nothing by this.

## The return

| Change | Why it is safe | Gain by itself |
|---|---|---|
| A finished segment of sections ends with its index. | The index follows the end record, is written after that is synced, and has the segment's checksums. The last segment, and any without a sound index, are read as before. So is a lone node's log. | A start read 1,080 MB in place of 1,546. |
| `FetchAhead` asks the second peer for later sections. | Its denials count for nothing, and the fetcher still asks for whatever is lacking in its turn. It acts only after an answer of 1 MB within 100 ms, so a narrow link never sees it. | In virtual time, 90 MB over a round trip of 40 ms took 550 ms in place of 930, and 3% came twice. |
| The heap is touched by the thread that asks for huge pages, beside the loading. | All of it was on huge pages by the time an empty node served. | See below. |

Damage in an older segment now shows when the section is read, as it always did for damage after a start. That section is fetched from a peer, and the rest of the segment is no longer given up with it.
Version 0.5 stops at the end record, so the index waits for no confirmation. Three nodes of 0.5 were killed and started as this build twice under `bench store --check-history`, which found nothing, and then went back to 0.5 with no complaint of damage.

One node started from one image with 525 MB of checkpoints and 540 MB of log, having missed 270 MB. Its peers were idle. Each column is a round of all five.

| Seconds until it served; of CPU | | | | |
|---|---|---|---|---|
| None of the three | 7.6; 16.2 | 8.3; 15.9 | 7.3; 15.2 | 9.6; 16.0 |
| The heap alone | 5.9; 13.9 | 6.2; 13.5 | 10.8; 14.9 | 7.5; 16.5 |
| The index alone | 6.3; 15.0 | 6.0; 12.9 | 12.0; 16.7 | 7.0; 18.1 |
| Both peers alone | 6.7; 15.7 | 7.7; 17.4 | 9.2; 16.0 | 6.4; 17.7 |
| All three | 5.9; 14.2 | 6.2; 13.8 | 10.9; 17.9 | 8.8; 15.7 |

**That shows no gain beyond the noise, and the goal of 5 s is not shown.** Over a third of the time passes before the node first answers, and the compilers take 40% of the CPU. The index and the second peer should matter on a slow disk and a long link, and this machine has neither.

## Wrong guesses

That zeros were a lasting sixth of the writing. That span of 40 s probably fell in the log's growth.

Our first test of the second peer passed without it. It stopped once `status` called the node caught up, when only 9 MB had come. It now also counts the bytes.

We first let the second peer run ahead freely. By reading, it could then fill the `Lookahead`, which would fetch the earlier sections one round at a time. So each answer of the first peer allows one question.

## Tests

`RecyclingTest`, `SpaceReclaimerTest`, `SectionSummaryTest`, `LargeDataTest`, and `CatchingUpTest.aReplicaThatMissedMuchFetchesFromBothPeersAndLittleTwice`.

## The index was taken out again

`DiskFaultsTest` flips a bit in the fullest segment, and expects the node to notice at its start. With the index it passed one whole run of the tests and failed the next: the node served without noticing. We take it that the bit lay in a finished segment that time.
Such damage would show only when the section was read, which is when a peer needs it. Until then nobody would know that a copy was gone. The index had shown no gain in a restart's time, so it was reverted, and is kept as [a patch](an-index-at-each-segments-end.patch).
To come back it needs a check of the older segments in the background, after the start.

## A later profile of a start

[A script](timing-a-restart.py) started three killed nodes with 3 million znodes, 1.1 GB of checkpoints and 1.1 GB of log each. The machine's load was 70, so only the CPU means anything: 32 s for one node, in one run.

| Thread | Seconds of CPU | On what |
|---|---|---|
| The shards | 9.8 | Four tenths load the checkpoints, and the rest replays |
| The compilers | 6.5 or more | |
| Touching new pages | 3.1 | |
| Reading and parsing the log | about 3 | |
| The main thread, before the node listens | 2.2 | Loading classes and native calls. A tenth of it listed all settings anew for each line of the file, and that list is now made once. |

No part is large enough to take a start from 14 s to 5. That needs pages that outlive the process, or checkpoints that are images of them.
