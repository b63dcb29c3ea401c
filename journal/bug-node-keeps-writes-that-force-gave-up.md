# A node that returned unwiped kept writes that force-rejoin gave up

2027-01-05 · current

**How it showed.** Two replicas had lost a section that only the third, which was down, still had. The operator forced them, and they went on without it. The third came back without being wiped, though the command says to wipe it.
It answered reads with that write, and the others without. A peer that replayed its log could also fetch the write back from it.

**Cause.** A node noticed that its peers had lost something only if their order logs differed. Here they were the same, and the skip was recorded nowhere.

**Fix.** Before it skips, a replica has the leader commit a `Forfeit`, which names the silent members and the partitions concerned. A node that it names drops those partitions when it gets to that entry, which comes before any fresh version, and copies them.
Nobody takes an earlier section or copy of them from that node, and it answers no peer whose log lacks the entry. A force that skips nothing forfeits nothing.

**Cost.** A new message and a new kind of entry, in format 0.3. Until an upgrade is confirmed, the missing node must still be wiped. A skip now needs a leader, and one that does not hear those nodes either.
A node that returns loses its copy of the writes that were given up, so whoever wants to salvage them copies its disk first.

**What is left.** By reading: a replica could still fetch such a write if it and the returning node both have yet to receive the entry, as when one is wiped in the moment in which the other starts.

**Not chosen.** A note on the nodes that skipped does not reach those that copy from them. Trimming the order log takes up to 50 s. A placement without the node would miss the broadcast partition, and not stop the fetching.

**Tests.** `ForcedSkipTest`, and `OperatorTest.aNodeThatComesBackWithSectionsThatWereGivenUpByForceAnswersAsItsPeersDo`.
