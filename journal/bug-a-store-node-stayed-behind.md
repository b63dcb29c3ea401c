# A store node stayed behind

2027-01-06 · current, but [such a node now stops and says why](bug-a-store-node-never-caught-up.md)

The check of the promises saw this once, on a machine with a load of 190 to 300, and it is **open**. One of three nodes lost power under heavy writes, and was serving again 13 s later. The leader was then killed. The node won a term, handed on the lead, and
said that it was behind for the remaining 114 s, of which the last 43 had no writes. The other two served, and no answer was wrong.

We have not found the cause. A hung loop device, on which the node had its disk, is not ruled out. It did not recur in a repeat, nor in nine tries that aimed at it, so it has no test.
