# The results of version 0.4

2027-01-09 · current

[The guide](../../docs/performance.md) has the commands and the runs. The product's code has not changed since `95a7711d`.

| Goal | Measured | |
|---|---|---|
| The main job at three times 0.3's rate, and at least twice | 101,592, 112,005 and 75,810, in turn with 44,325, 42,214 and 53,877 | 2.3 times by the medians, and 1.4 in the worst pair |
| That rate for ten minutes | 96,352 of 101,592 acknowledged, with a backlog of up to 52 s | Missed |
| Half the servers' CPU at 0.3's rate | 140 and 161 µs, against 253 and 264 | Missed: 0.58 |
| A third of the store's | 75 and 88 µs, against 149 and 139 | Missed: 0.57 |
| 4 kB for a write | 14 | Missed |
| Sets at four times ZooKeeper's rate | 6.1 times | Met |
| Sequential creates at twice its rate | 5.7 times | Met |
| A lone write in 1.2 times its time | 1.17 by the medians, and 1.45 in the worst pair | Barely met |
| A reconnect with 10,000 watches in its time | 1.17 times | Missed |
| A herd in half its time | 0.62 | Missed |
| 50 ms beside a lost rack | 62 to 87 | Missed |
| All tests in 12 minutes | 12:31 | Missed |

During the ten minutes the guest waited 1,880 s for the host's cores. That is the likely cause of the backlog, but we did not record it by the second, and did not run it again.
Two of the three searches also missed rates of 44,000 to 54,000 in their first minute, with next to nothing stolen. We have not traced that.

## What is left

[The ledger](twice-the-rate.md#where-the-rest-goes) has not moved: half of a server's CPU is the kernel's, and [the rest is flat](what-makes-the-tail.md).
We would next trace the first minute of a fresh cluster, then build a transaction as bytes, and let a server use fewer loops while it has little to do.

## Small faults that stay

`standby` warns of a takeover at each promotion. `restore` can count one item more than it announced. `bin/plant-defects` has no `--help`.

## The last checks

The first baseline, `d4d98f1`, held 7,500, 10,000 and 10,000 writes a second, in runs of its own.

These ran all at once on `0b8b7efe`, with far more work than cores. **We have not shown that the crowding caused the failures.**

| Check | Result |
|---|---|
| Kafka, SolrCloud, a backup of 0.1, the tarball and a clone | Passed |
| The upgrade from 0.3, its disks, and the data of 0.2 | Each stopped when the driver lost a connection. [They had passed](../decisions/operations/releasing-0.4.md) on earlier commits. |
| The reproductions of old bugs | 49 passed before a time limit. Three failed: a rack on slow disks, a lock beside long paths, and a leader that loses large packets. |
| The tests on FoundationDB | The run failed. |
| New seeds from 4700000 | 1,000 passed before a time limit |
