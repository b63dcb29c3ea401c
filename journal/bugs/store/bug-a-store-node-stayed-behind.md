# A store node stayed behind

2027-01-06 · current, but [such a node now stops and says why](bug-a-store-node-never-caught-up.md)

The check of the promises saw this once, on a machine with a load of 190 to 300, and it is **open**. One of three nodes lost power under heavy writes, and was serving again 13 s later. The leader was then killed. The node won a term, handed on the lead, and
said that it was behind for the remaining 114 s, of which the last 43 had no writes. The other two served, and no answer was wrong.

We have not found the cause. A hung loop device, on which the node had its disk, is not ruled out. It did not recur in a repeat, nor in nine tries that aimed at it, so it has no test.

## Another attempt, for 0.5

[This script](bug-a-store-node-stayed-behind.py) aimed at it, and at the server that [took no write for 14.5 s](../../experiments/breaking-the-shared-receipt.md#the-runs) after a follower's cut. It ran for 15 minutes on four crowded cores, through 1,074,208 sets of 8 kB.
Seventeen times a node was killed and lost its mark, as at a loss of power, and the leader was killed as soon as it was back. Four times a follower was cut off. The store was whole again within 4.2 s of each round, and no write waited for over 1.5 s.
So neither showed, and their causes are still unknown. The disks lost no unsynced bytes, and none was a loop device.
