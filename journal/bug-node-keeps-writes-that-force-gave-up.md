# A node that returned unwiped kept writes that force-rejoin gave up

2027-01-05 · current

**How it showed.** Two replicas had lost a section that only the third, which was down, still had. The operator forced them, and they went on without it. The third came back without being wiped, though the command says to wipe it.
It answered reads with that write, and the others without. A peer that replayed its log could also fetch the write back from it.

**Cause.** A node noticed that its peers had lost something only if their order logs differed. Here they were the same, and the skip was recorded nowhere.

**Fix.** Before it skips, a replica has the leader commit a `Forfeit`, which names the silent members and the partitions concerned. A node that it names drops those partitions when it gets to that entry, which comes before any fresh version, and copies them.
Nobody takes an earlier section or copy of them from that node, and it answers no peer whose log lacks the entry. A force that skips nothing forfeits nothing.

**Cost.** A new message, which is sent only to a leader that knows it, and a new kind of entry, in a form that version 0.2 passes over. While the leader or the missing node runs 0.2, the latter must still be wiped. A skip now needs a leader, and one that does not hear those nodes either.
A node that returns loses its copy of the writes that were given up, so whoever wants to salvage them copies its disk first.

**Two holes in the first fix.** It waited for format 0.3, but a store that has lost a node cannot confirm an upgrade. And a replica whose own log lacked the entry, as on an old disk, fetched the write from a returning node that lacked it too.
So a node that is not level with a leader gives sections and copies only to a peer that has rejoined the order log, and thereby has the entry.
To refuse every peer that had not rejoined delayed a new node's first fetch, which `FullOrderLogTest` caught.

**Attempts to break it.** A node that returned within 100 ms of the entry, and that only the follower heard, split the replicas for good. The follower had denied having the section, and then fetched it, while the leader skipped on that denial.
Now a replica asks again once its peers know of the entry, and skips only on those denials. An answer from a node that has forfeited the section meanwhile is dropped: `aNodeThatReturnsInTheMomentOfTheForceSplitsNoReplicas`.

**What is left.** The entry names only the nodes that were silent. A forced node that is later given an older disk of its own, which still has the write, is not told to drop it: `aForcedNodeThatIsLaterGivenAnOlderDiskAnswersAsItsPeersDo` is expected to fail.
The entry cannot name the forced nodes too, since theirs are the copies that count. Each would have to tell a checkpoint that it made after its skip from one that has the write.
A node of 0.2 knows nothing of the entry. And by reading, a copy from the returning node that is under way when the entry comes is still used. We could not bring that about, since the node that can be copied from soon takes the leadership.

**Not chosen.** A note on the nodes that skipped does not reach those that copy from them. Trimming the order log takes up to 50 s. A placement without the node would miss the broadcast partition, and not stop the fetching.

**Tests.** `ForcedSkipTest`, and `OperatorTest.aNodeThatComesBackWithSectionsThatWereGivenUpByForceAnswersAsItsPeersDo`.

**Not settled.** Under random faults with `force-rejoin`, a fifth of the runs did not recover. In the four that we traced, three nodes or more had old or empty disks, apparently every replica of some partition.
One was still skipping lost writes, about three a second. We did not compare that with 0.2, and it has no test.
