# The store's wake-ups, and its pages

Under `fleet` at 15,000 writes a second, three store nodes used 6.9 cores. Each switched threads 30,000
to 35,000 times a second, and a third of their profile was waking up or waking another: some 23
microseconds a time on this virtual machine. One frame of lookups woke a front, four shards and the
front again. Applying and reading data was another third.

## Wake-ups

| option | |
|---|---|
| One thread for everything | No hops, but a node needs several cores at the target. |
| Fronts read the partitions under locks, or without | The logic would have locks or races that the simulator cannot see. |
| Move each peer's link to its lane's loop | Saves two to four wake-ups a round, but every wrapper of a link, TLS included, would have to move too. |
| **Run an idle loop's task on the caller's thread** | Chosen. |

The first three were weighed, not built. `Loop.executeEagerly` keeps every guarantee of a loop: one task
at a time, each caller's in order. If the loop is busy the task is queued, and then no wake-up is needed
either. So it removes exactly the wake-ups, and under load the shards still work side by side. The
simulator takes either way at random. Lookups, small rounds and offers to a lane go this way. Nothing
does that may wait for a disk, and nor does a scan across groups.

Cheaper rounds just come more often, so a busy lane now gathers for up to 1 ms. A lone client never
waits. A follower no longer answers an append that only tells of a commit.

## Pages

Every change copied its page twice: into a new array, and into the history. For an append of 50 bytes
to a log that was up to 2 kB, and half of it lived for five seconds. Now a page is edited in place, and the
history holds how to undo that: one record for each page and round, with only the bytes that were lost.
A record for each *change* would be simpler, but a read of a hot counter would undo thousands.

Keys are kept, saved and sent without their group, a checkpoint is a copy of the pages, and the last
page of a large group is found without the tree, since most large groups are logs.

At first a page gave its room back when half empty. Rows are often cleared and set again in one
transaction, so that took two new arrays each time.

## Result

Old and new in turn, three times, with the same servers. New has this entry's changes and those of
[the lanes](pipelined-lanes.md) and [the disk](freeing-files.md). Three nodes, one lane, two servers and
the load on 18 cores; the other 14 cores and the disk were busy with other work.

| | old | new |
|---|---|---|
| `fleet`, 10,000 writes a second: the store's cores | 4.6, 4.1, 4.2 | 2.8, 2.7, 2.3 |
| 30,000: the store's cores | 5.5, 5.4, 5.5 | 3.9, 4.0, 4.4 |
| 30,000: write p50, ms | 18, 20, 13 | 10, 9, 12 |
| 30,000: write p99, ms | 57, 594, 43 | 37, 20, 68 |
| `bench store`, 150,000 a second: cores | 5.7, 5.8, 6.1 | 4.5, 4.4, 4.7 |
| commit p50, ms | 2.4, 2.8, 2.5 | 3.3, 2.6, 2.8 |
| commit p99, ms | 52, 68, 70 | 28, 4.3, 4.7 |
| `bench store` saturated, thousands a second: no clear change | 347, 338, 340 | 337, 282, 397 |

**The aim was half, and this is a quarter to two fifths.** "Old" already has servers that pace what they
send, which had removed many of the same wake-ups. What is left is spread thin: applying is a quarter,
waking a fifth, and syncs and sends a tenth each at low rates. A node still makes 9 kB of garbage a
write, of which the largest part, buffers for answers, is a fifth.
