# A hundred million znodes

2027-01-10 · current

## Problem

One node should hold 100 million znodes of 100 bytes, with 10 million in one directory. Each further one took 370 bytes of resident memory, and the goal was 260.

## Where the bytes go

[A driver](a-hundred-million-znodes-driver.patch) applies the rows that a server writes to one shard, on one thread. A tenth of its znodes are in one directory, and the others a thousand to a directory.

| Bytes for a znode, of 2 million, with a path of 18 | Before | After |
|---|---|---|
| Its data | 100 | 100 |
| Its Stat, and two rows' keys and headers | 68 | 68 |
| Its group's name, which is the path | 19 | 19 |
| Its name in the parent's list | 14 | 14 |
| Its page's header | 32 | 24 |
| Room to read a word past the last key | 8 | 0 |
| Rounding up to a size of block | 29 | 11 |
| The index, and the spare room in lists' pages | 26 | 26 |
| **In all** | **296** | **262** |
| In all, with a path of 29 | 296 | 264 |
| Of 45 | 353 | 280 |
| Of 55 | 360 | 296 |

The rows for the index and for rounding are worked out from the others. The index takes 13 to 26, as its tables split at about the same time. The first 200 or so are stored in checkpoints too, so no layout can save them.

**We never saw 370 in the pages of short paths.** It is probably the heap, which grows to its limit while a node is filled. A real node with 14 million had 270 bytes of pages for each, and 380 of resident memory, even after this change. The heap ends at 4 GB, which is 40 bytes for each of 100 million.
Old versions last five seconds, and two regions are touched ahead, so neither grows with the data.

## What was changed

No stored format changes.

| Change | Saves, on average |
|---|---|
| Blocks of up to 512 bytes come in steps of 16, not 64. An entry of the index then needs 34 bits for its address, so a tag has 30. | 24 |
| The header packs the sizes, the round and the last undo record into two words. | 8 |
| The room to read past a key is at the end of each slab, not of each block. | 8 |
| A new znode's page is no longer sized for four bytes more than it gets. | 4 |

A page that outgrows its block gets whole cache lines, as before. So the pages that are written often are aligned, and only the cold ones are tight.

For time, the old and the new code took turns at every round, in one process, on a crowded machine. These are three runs, before the last of those changes. Keys are uneven, and sets have random sizes.

| ns of the thread's clock | Old | New |
|---|---|---|
| A create | 1,484, 1,561, 1,496 | 1,495, 1,571, 1,536 |
| A read | 658, 649, 654 | 658, 662, 656 |
| A set, where every znode has been set before | 990, 988, 981 | 996, 980, 995 |
| A set, where many have not | 996, 1,032, 986 | 1,044, 1,046, 1,043 |

**So a znode's first set is dearer,** and sets take up to 6% more while many are first ones. It adds a row for the version, and a tight page must move for that. After a restart all pages are tight again, and move when they first grow.
Each of 24 more sizes also leaves a part of a slab unused in each shard.

## At that size

With 100 million in the driver, in 96 partitions, a znode took **259 bytes** of pages, and 262 of resident memory outside the heap. A create took 1,448 ns, a set 1,075 and a read 710, which is within a tenth of the figures for 2 million.
A checkpoint has 208 bytes for each, and takes 469 ns to make and 316 to load. No block of it took over 8 ms, not even in the partition that has the 10 million names.

We found two things that break.

- **To drop a partition took 980 ms** of its shard, during which the node applies nothing. That comes with each partition that moves away. It is now freed eight tables of its index at a time, and the longest step took 9 ms. Its bytes stop counting at once, since a node looks afresh at whether it is full when a partition has left.
- **A backup made a task for every changed name at once,** on the loop that also renews its lease of 15 s. A copy of several minutes under the main job leaves tens of millions. It now takes them up as it reads them. We found this by reading, and did not run it at that size.

Our disk allowed a real node 14 million, with 10 million in one directory, on six crowded cores. That was before those two changes, and is a single run.

| | |
|---|---|
| Creating them | 105 s |
| The main job's mix at 3,000 writes a second | a p99 of 20 ms, and no wrong answer in reading all back |
| Pages; checkpoints; resident memory | 3.8 GB; 3.0 GB; 5.4 GB |
| A restart after a kill | 20 s |
| A backup, with no load | 65 s |
| `getChildren` of the 10 million, with 119 MB | 2.4 s |

## A real node with 100 million

8f60db04 ran [the guide's command](../../testing/bench/README.md#at-rest) once, on 32 EPYC cores with 128 GB that ran nothing else. One store node had `store.memory=56g`, beside four servers. 10 million of the znodes were in one directory, and the values' mean was 100 bytes.
The host stole 17 core-seconds in the 13 minutes, and 0.02 cores during the mix.

| | |
|---|---|
| Creating them, with the 60,000 sessions and their watches | Under 150 s |
| The main job's mix for 60 s at 30,000 writes a second | Write p50 7.4 ms and p99 11.6, read p99 8.1, event p99 20.9 |
| Reading all back | About a minute, and no wrong answer |
| The node's resident memory | 30.8 GB, which is **308 bytes for each znode,** with the heap and all else |
| A restart after a kill | **56 s,** and then 30.6 GB |
| A backup, with no load | **422 s,** for 100,140,058 znodes |
| The disk, sampled every 25 s | At most 33 GB before the backup, and 53 with it |

The goal of 260 bytes is for each further znode. This run cannot tell that apart, since the heap grows while the node is filled. If the heap had its whole 4 GB, the rest is about 268.

The backup is seven times as slow as the restart, and we did not profile it. Near its end the disk stalled for up to 1.4 s at a time, and a server logged that it had lost the store. The backup's file shared that disk, which is the likely cause.
The backup was not restored, and none was taken under load.

## Left open

All of these are from reading.

- A backup keeps every changed name in its heap, and the store keeps its change log until the copy has ended. At 100 million under the whole job, both would be gigabytes.
- A scan or a clear across groups visits every page of a partition in one step. A planned move that keeps watches has two such scans, and a restore over an old tree has such a clear.
- A server rates what a delete frees as 200 bytes more than the path, name and data. That was about 40 too high and is now about 80, so a store that is far past full takes deletes that leave somewhat more events than it means to. To lower it would refuse deletes that are promised today.

## Not chosen

None was tried.

| option | why not |
|---|---|
| Steps of 8 bytes | It saves 4 more, for twice the sizes. |
| A fuller index | It saves about 4, and lookups that find nothing would leave their cache line. |
| Leave out an owner, a lifespan and an ACL's version that are zero | It saves 20, but is a new stored format. |
| Room for the version's row from the start | First sets of the same size would not move, but it costs 14 bytes for znodes that may never be set. |

## Wrong guesses

- That a table or a group would double in one pause. The index splits 8 kB at a time, and a directory is a tree of small pages.
- That separate processes could compare the two layouts. Their noise of 5% hid which sets were dearer.
