# An import did not count the nodes

2027-01-09 · current

We had [argued](../../decisions/recovery/what-no-import-or-archive-can-know.md) that an import cannot see a missing log at the end of an epoch, nor a member that is out of reach. A model, testing restores, pointed out that `srvr` also gives a count of nodes.

**Fix.** A following import notes its own count at each zxid, and compares that with the leader's answers (`NodeCounts`). ZooKeeper reads its zxid and its count one after the other, so a difference counts only if two thirds of the last 50 answers have it.
A tree from 3.4 may lack the config node, which ours always has. So where the files lack it and the leader is later than 3.4, one node fewer is no sign.

A member that is out of reach does no harm by itself, but only as part of a quorum. So a cut-over now waits while those whose election ports neither accept nor refuse could make one. It also waits while a client port that the operator has named still answers as ZooKeeper.

**Cost.** 6 MB of memory. An ensemble with filtered election ports needs the word `force`.

## What is left

| Case | Why |
|---|---|
| A missing log of only sets, or of as many creates as deletes, with no digest or version after it. Without `--follow`, one of any writes. | The files are the same byte for byte as those of a history without it, and so is `srvr`. `ReplayTest` shows the first. `currentEpoch` and `acceptedEpoch` hold only an epoch's number. |
| A ZooKeeper that is started again. | Up to the cut-over, that run is the same as one in which it stays down. Afterwards its clients need never talk to us. |
| Without `--follow`, members that are out of reach. | The only list of them is the config node, which a rolling restart leaves old. So such an import now refuses only beside a member of that list which listens. |

**Test.** `ReplayTest.butTheLeadersCountOfNodesShowsIt`, `EnsembleConfigTest` and `ActivityTest`. Real ensembles of 3.4.14, 3.5.10, 3.6.4 and 3.9.6 without digests took a steady flood of creates and deletes. Beside each, an import of whole files raised no alarm, and one without an epoch's log said that one node was missing.
