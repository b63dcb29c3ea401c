# The slow seconds came from files

`bench store` on one machine had a commit p50 under 3 ms, and a p99 of 50 to 70. I suspected the
collector, and the copy of the resolver's table that begins a checkpoint. That copy seems to take 5 to 9 ms, once
in many seconds, and is still there. The causes were three others.

**Deleting a file holds up every sync.** The file system discards freed blocks at once, and 64 MB took the
disk 10 to 18 ms. After a checkpoint all nodes trim many segments at the same moment. We had moved that to
a loop of its own, which spared the lane's thread but not its syncs.

| a sync of 36 kB, ms, three runs | p50 | worst |
|---|---|---|
| appending | 0.24 to 0.37 | 2.3 to 4.6 |
| while segments are deleted | 0.25 to 0.36 | 10 to 18 |
| while they shrink 4 MB at a time | 0.21 to 0.32 | 2.0 to 2.6 |
| over an old file | 0.15 to 0.29 | 0.7 to 2.0 |

Reusing old segments would be best, and would make syncs a third cheaper. But the log would have to tell
stale records from damage, and checkpoints would still be freed. So `DirectFile` shrinks a deleted file by
steps, which the store never sees. The first pace, 2 MB every 3 ms, still filled a disk that three nodes
shared (p99 6, 16 and 14 ms). It is now 1 MB every 5 ms, or twice the rate of writing if that is more, so that
it cannot fall behind.

**A new segment blocked the lane** for four waits on the disk: finish the old file, sync the new, rename it,
sync the directory. All three replicas did so at the same entry. Now the segment takes records as a draft,
and its first sync does the rest. On a disk that stalls for 60 ms or more at a time, those waits come near to an
election's timeout. That may be what stopped commits for 0.46 s in
[the slow-disk trials](store-on-separate-machines.md#a-slow-disk-again), but it is a guess.

**The resolver's 16 MB were written in one piece**, while the rest of a checkpoint was paced. Now it is too.

Together, at 150,000 transactions a second, old and new in turn: p99 52, 68 and 70 ms before, and 28, 4.3
and 4.7 after. Other work shared the disk.
