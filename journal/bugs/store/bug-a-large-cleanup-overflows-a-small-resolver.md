# A large cleanup overflows a small resolver

2027-01-05 · current

**How it showed.** Seed 30388 with `--pile-ups`, one of about 1,200 such seeds, broke *prompt-cleanup*: on unequal slow disks, some of a session's 150 ephemerals were still there at T + 6.5 s.
Its 16 steps were sent within 0.3 s, and none committed for over 2 s. They were split until there were a hundred.

**The cause.** On a slow store all steps of a cleanup are read before the first commits. The resolver's table must then hold all their writes, or it finds false conflicts, and each new attempt takes a
slow commit. That seed had shrunk the table to 64 buckets. But its size follows the heap, and [only the largest](../sessions/bug-a-racks-cleanups-aborted-each-other.md), from 1 GB on, had room for half a million writes.
In virtual time, with the tuning that a real node of that heap gets, one session with 100,000 ephemerals and syncs of 400 ms:

| Heap of a store node | The last was gone at | With the fix |
|---|---|---|
| 256 MB | T + 20 s | T + 4.0 s |
| 512 MB | T + 13 s | T + 4.0 s |
| 1 GB | T + 4.4 s | |

A step reads thousands of keys, so one full bucket in ten thousand is enough to abort it. Buckets of eight get there when the table is a tenth full.

**The fix.** A smaller table has twice the room it had, which is the share of the heap that the largest takes, and fewer but wider buckets: 32 writes each from 512 MB, and 64 below that. Those fill so evenly that half of the room can be used.
Each write keeps the top byte of its hash, so that fewer buckets do not make more keys look alike. A heap of 256 MB now takes half a million writes at once, and smaller ones take less in proportion.

We did not give every heap the largest table, which would be a sixth of 256 MB and eat the margins of a full store. To send fewer steps after a conflict would need more commits than there is time for.

**The cost.** The table takes 10 MB in place of 4.5 on a heap of 256 MB, 20 in place of 9 on 512 MB, and 40 in place of 36 from 1 GB on. Under 1 GB the leader moves four or eight cache lines of it for a write, in place of one. We have not measured that.

**The tests.** `LostRackTest.aSessionWithManyEphemeralsGoesInTimeOnASmallHeap` is the first row at a quarter of its size. `ResolverTest.theCleanupsOfALostRackDoNotConflictWithEachOther` and `wideBucketsThatOverflowMissNoWrite`.

**In the simulator.** One seed had a cleanup 1 s late, with syncs of 433 and then 145 ms and a resolver of 32 buckets. Nine in ten conflicts were false, and most heartbeats failed. With an exact table from that fault on, the seed passed.
The simulator's tables are far smaller than any real node's, and keep buckets of eight.
