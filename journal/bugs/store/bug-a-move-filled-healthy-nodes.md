# Replacing a node filled the healthy ones

2027-01-09 · current

**Found by** a model, testing the core of 0.4.

**How it showed.** A store of six nodes was three quarters full. While a dead node was replaced, it refused writes for the whole copy. And when three nodes in a fourth zone joined nine, they got next to nothing, while two old nodes got half as much again.

**Cause.** `Planner` made its replica sets afresh, in the order of the nodes' ids. With one id gone, a healthy node fell into another set and swapped its whole share. A node holds its old partitions and its new ones together until a move ends, and every move began at once.
The sets were also filled greedily, so the old zones were used up first, and the last sets found only the new one.

**Fix.**

- A move goes in stages. Each begins only as many partitions as leave every node below 95% of its mark, and at least one. That holds whatever the plan is, so it also covers a live replacement, which passes through seven nodes.
- If a new node can simply take a leaver's places, and that is as even and as well spread as a fresh plan, it does (`Succession`). By the same rule a layout that is as good already stays, so the upgrade moves nothing in a store that was even.
- A fresh set takes first from the zone with the most nodes left.

**Not chosen.** Planning each partition by itself moves the least. But writes are logged and acknowledged by replica set, so the number of sets must stay small.

**Cost.** A store that is nearly full moves in many stages, of some seconds each. One that is full already moves all at once, as before.

**Tests.** `ChangedLayoutTest`, `RoomToMoveTest.aStoreThatIsThreeQuartersFullTakesWritesWhileALiveNodeIsReplaced` and `andWhileADeadOneIs`.
