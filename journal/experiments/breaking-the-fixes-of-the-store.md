# Breaking the fixes of the store

2027-01-11 · current

A model that had not written them tried to break five of 0.6.1's changes on real processes. Up to five clusters shared four cores, so the times are upper bounds.
No acknowledged write was lost, and no answer was wrong. One fix had bred a bug: [deposits made a multi too large](../bugs/capacity/bug-deposits-made-a-multi-too-large.md).

| Change | What was tried | Result |
|---|---|---|
| [A slow node's log is bounded](../bugs/store/bug-a-slow-node-filled-its-disk.md) | [Its checkpoints' syncs take 3 s](breaking-the-fixes-of-the-store/slow-node.py) until it has trimmed. Then it crashes with a peer that stays down, or all lose power. Or one peer is dead or paused for 6 s, so that only the slow node and the other have the newest writes, and that other is wiped or stays down. | Writes resumed after 8 to 16 s in four runs, and after 49 s in the fifth (see below). |
| | [Another file fills one, two or three disks](breaking-the-fixes-of-the-store/full-disks.py). They lose power, and twice one is wiped. | Writes resumed once there was room. |
| [Deposits](../bugs/capacity/bug-a-full-store-refused-deletes.md) | [Servers of 0.6 and 0.6.1](breaking-the-fixes-of-the-store/deposits.py) make, watch, change and delete each other's znodes, with paths of up to 8,100 bytes, on both stores. Backups and restores across the two, `tree cp` and `tree rm` of both, and a standby. | All equal. 3,570 znodes with 12 MB of paths took 64 MB for 50. |
| [A copy's pieces](../bugs/store/bug-a-move-over-narrow-links-stopped-writes.md) | [A wiped node](breaking-the-fixes-of-the-store/wipes.py) of either version copies about 85 MB from donors of either, also with 2% of its packets lost. | 0.8 to 3.8 s in all eight, and no write waited a second. |
| [A lone node's start](../bugs/store/bug-a-lone-node-wrote-before-it-found-the-damage.md) | [40 starts](breaking-the-fixes-of-the-store/lone-node.py) that ended by signals and losses of power, some as 0.6. A flipped bit in a checkpoint and in the log. One with `store.may-grow`, which then grew. | It did without the checkpoint. For the log it stopped, and changed only `born` and a leftover draft. |
| The console's history | Three quick rolls, the first from beside 0.6, and a pause of 32 s of each of two servers. | Every point was kept. |

**Not tried:** deletes in a store past its third mark, quotas, narrow links, and a slow owner after a cold start, which was only read.

**Leads.**

- A slow node that restarts after a trim finds out which partitions to copy in steps, often one or two in 0.3 s. It could give up all that its log no longer reaches at once.
- In the run of 49 s, a peer took 35 s to search a recycled segment for records, as 0.6 does too. The values were arrays of small numbers, which pass for headers, and the JVM had only its first compiler. With both compilers, a lone node started no slower on such values than on random ones. We did not check that it had a recycled segment.

**The changed tests** are as strict as before or stricter, and so are those of the speed work. The checker has one new allowance: from a history's first limit to its end, a call may get `OPERATIONTIMEOUT` if a delete or a close waits behind it. No older run declares a limit.

[The test of hung checkpoints](../bugs/testing/bug-a-fault-test-outlasted-the-order-logs-bound.md) was itself wrong, since it demanded commits past a bound at which `FullOrderLogTest` demands that they stop. Its replacement gave the log 30 s to become full, so a stall with another cause could have passed if the log filled afterwards.
The log must now be full when the 4 s without a commit are over. That fault's ten cases pass so. Between 8 and 12 s, the test no longer notices a log that fills sooner than it used to.
