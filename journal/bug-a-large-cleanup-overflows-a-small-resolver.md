# A large cleanup overflows a small resolver

2027-01-05 · current

**This is open.**

**How it showed.** Seed 30388 with `--pile-ups`, one of about 1,200 such seeds, broke *prompt-cleanup*: on unequal slow disks, some of a session's 150 ephemerals were still there at T + 6.5 s.
Its 16 steps were sent within 0.3 s, and none committed for over 2 s. They were split until there were a hundred.

**The cause.** On a slow store all steps of a cleanup are read before the first commits. The resolver's table must then hold all their writes, or it finds false conflicts, and each new attempt takes a
slow commit. That seed had shrunk the table to 64 buckets. But its size follows the heap, and [only the largest](bug-a-racks-cleanups-aborted-each-other.md), from 1 GB on, has room for half a million writes.
In virtual time, with the tuning that a real node of that heap gets, one session with 100,000 ephemerals and syncs of 400 ms:

| Heap of a store node | The last was gone at |
|---|---|
| 256 MB | T + 20 s |
| 512 MB | T + 13 s |
| 1 GB | T + 4.4 s |

**What could be done.** Neither has been tried.

- Size the table for all the nodes that the heap can hold. The largest takes 36 MB, which is a seventh of 256 MB, so the margins of a full store would have to be measured again.
- Send fewer steps at once after a conflict. That wastes less, but each wave takes a commit, and there is time for two at most.

**The test.** `LostRackTest.aSessionWithManyEphemeralsGoesInTimeOnASmallHeap` is the first row at a quarter of its size. It is expected to fail.

**In the simulator.** One seed had a cleanup 1 s late, with syncs of 433 and then 145 ms and a resolver of 32 buckets. Nine in ten conflicts were false, and most heartbeats failed. With an exact table from that fault on, the seed passed.
