# Concurrent writers passed a hard quota, and racing sets were miscounted

2027-01-09 · current

**Found by** the trial of [the first design](../../decisions/capacity/quotas.md), which accepted it, and by a model that read the code.

**How it showed.** Thirty writers left 314 nodes under a limit of 300. Two racing sets of 3 and 5 bytes counted as 8, until the next recount.

**Cause.** Each writer read the counters without a conflict, so all found the same room. A set added the difference from a length on which it did not conflict.

| Option | Verdict |
|---|---|
| Conflict on the counters. | Exact, at a twelfth of the rate in that trial. Deletes would abort creates too. |
| Conflict only near the limit. | Nothing bounds how many transactions are under way. |
| Claim a range of tickets between the usage and the limit. | Exact on paper, but a store may take any two ranges in one group for a conflict. |
| **Cut the last quarter into shares, each a key.** | Chosen: `RoomClaim`. |

**Why it is exact.** Of the transactions that have committed by some moment, take the one that read last. All that it did not see overlap with it, and with each other. If any of them claimed all the room, there is no other, and it saw everything.
Otherwise it saw the last quarter free, and no two of them have a share in common, so they add a quarter at most.

Those who claim all the room would starve each other. So one that has lost three times marks the quota's node, and all who may grow that subtree then go to one owner, which commits them in groups.

Under any quota, a set or a delete now conflicts on the node's data. A cleanup gives that up after two conflicts, since a stranger's sets must not keep a dead client's lock. The recount mends what that leaves.

**Cost.** Three keys that store nothing in each growing transaction, and a read of the quota's node. In the last quarter of a limit, or with writes that are large for it, a subtree grows at the rate of one contended node. A node that many set under a quota gets an owner.
Servers of 0.4 make no claims, so the limit is exact once none runs.

**Tests.** `StrangersTest.concurrentWritersDoNotPassAHardQuota`. In `QuotaTest`: `racingWritersFillAHardLimitExactly` and the two after it, and `racingSetsLeaveNoError`.
