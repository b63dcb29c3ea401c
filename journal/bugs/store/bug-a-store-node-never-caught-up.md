# A store node never caught up

2027-01-08 · current

## Problem

A node that restarted under 20,000 sets a second of 4 kB came within seconds of its peers and stayed there, in four restarts of seven. It took no checkpoint, so its log reached 19 GB in four minutes. `status` said
that any one node might fail. We saw it again on four crowded cores at 8,000 a second: the node read 90 to 106 MB/s, stayed 4 to 7 s behind, and was ready 3 s after the writes stopped.

The cause was one bound with two jobs. `Lookahead` stopped planning at 16 MB, and past the same 16 MB it let only the first entry's sections be fetched. Near the head of the log, the later
entries' sections were still in memory, and filled that by themselves. So each read of the disk brought one entry, the node fell back until nothing in its window was in memory, sped up, and met the same wall.

## Options

| option | verdict |
|---|---|
| No bound on what is fetched. | A read takes sections in the order of the disk, which need not be that of the log. Two thousand large ones could wait for the first. |
| **What is fetched gets 16 MB more.** | Chosen. In virtual time, with reads of 10 ms and 40 MB/s of writes, the old code was still reading 100 times a second after 4 s. The new code had finished. |
| The leader slows down for a node that is behind. | Not built. One slow node would then delay everybody. |
| **A node copies once it has more log to replay than a copy would bring.** | Chosen as well, since a quicker replay only moves the load at which it fails. A copy takes a time that depends on the data alone. |
| **It takes checkpoints while it is behind,** once its log is over the size that it keeps for peers. | Chosen. Below that size they would only slow it. |

The limit for a copy is the log that is kept for peers, which is at most 2 GB, and two segments, and the node's data. Partitions are copied oldest file first, or a node that is too slow for good would copy the same few again and again.
In virtual time a node that could read nothing held 9 to 14 MB of the 60 that were written. On real processes the case above was serving 40 s after the restart, under 11,000 writes a second. That is one run, on a crowded machine.

`status` now counts a replica towards what the store can survive only if the same page calls it "serving".

## A node that makes no progress stops

[One node once stayed behind](bug-a-store-node-stayed-behind.md) with no writes at all, so this may not have been its cause. `Watchdog` is for what we have not found. A node stops with 70, and logs its report and its threads, after a minute in which

- it has applied nothing, though it hears a leader that has committed more, and that leader hears it;
- it has stated no reason, such as a full disk, a rejoin, or writes that no peer has;
- and its disk has kept none of its threads waiting. Such time is left out.

The minute is counted in ticks, so a pause counts for nothing, and one applied entry begins it anew. A node whose thread for sockets hangs looks cut off, and is not caught.

## The figure for syncs

`status` showed 32 ms for a disk that took 300, since the mean counts no sync as over 40 ms, so that one stall moves no leader. What a node tells an operator, or shows in its metrics, is now the median of its last seven syncs if that is over 40 ms.
Its peers are told the mean as before.

## Wrong guesses

Our first test of the wall passed on the old code. A node that is only a second behind has planned each entry while its section was still in memory. It must come from further back.

At first the peers were told the new figure too. When two or three disks slowed to 500 ms together, a write then took over 5 s, and `SlowServiceTest` failed. The median jumps, so one disk looks far slower than the others for a moment, and such a look moves the leadership.
