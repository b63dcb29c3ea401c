# Versions of lost history were given out again

2027-01-09 · current

**Found by** a model, reading the guides' limits.

**How it showed.** A client read version 1 of a node, and a loss took that set away. Another client's set made version 1 again. The first client's conditional set then succeeded, over data that it had never seen. A cversion went back too, by which a cache decides whether to list children again.

**Cause.** A loss skipped only zxids and names.

| Option | Verdict |
|---|---|
| Raise every version at the loss. | A force and a promotion would rewrite every node, and no restored Stat would match its backup. |
| An offset on every version that is shown. | A node that was never set would not have version 0, on which programs rely. |
| **A node skips the loss's margin at its first set afterwards.** | Chosen. Its mzxid tells whether that is due, and a version that was kept stays good. |

**Fix.** Each fork of an `Ancestry` has its margin, and servers have those as the marker `VersionSkips`. The first set conflicts with others, so only one skips. The stream could already say that a set has skipped versions. An ACL has no zxid, so its version goes to a floor.
A cversion is made of counts that writers add to without conflict. So it is shown with the names that an offset has skipped, once the node has had a child.

**Cost.** One set of each old node raises its version by millions, not by one. A program that adds one itself gets `BADVERSION` once.

**What stays.** A node that is made anew counts from zero, as after any delete. Servers of 0.4 and ZooKeeper know no skips, so a node that is first set there skips none.

**Tests.** `LostNumbersTest`, `PromotionAndLossTest.aVersionThatNeverArrivedIsNotGivenAgain`.
