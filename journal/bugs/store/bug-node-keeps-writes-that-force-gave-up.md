# A node that returned unwiped kept writes that force-rejoin gave up

2027-01-06 · current

**How it showed.** Two replicas had lost a section that only the third, which was down, still had. The operator forced them, and they went on without it. The third came back without being wiped, though the command says to wipe it.
It answered reads with that write, and the others without. A peer that replayed its log could also fetch the write back from it.

**Cause.** A node noticed that its peers had lost something only if their order logs differed. Here they were the same, and the skip was recorded nowhere.

**Fix.** Before it skips, a replica has the leader commit a `Forfeit`, which names the bundles and the partitions that do without them. Every replica that knows of the entry passes those bundles over, whether or not it has them.
A partition that stands between the first of them and the entry may have been made without that knowledge. So it is dropped, be it in memory, a checkpoint or a copy under way, and none is written or copied from those rounds.
The entry comes before any fresh version. A force that skips nothing forfeits nothing.

**Cost.** A new message, which is sent only to a leader that knows it, and a new kind of entry, in a form that version 0.2 passes over. It cannot wait for format 0.3, since a store that has lost a node cannot confirm an upgrade.
While the leader or the missing node runs 0.2, the latter must still be wiped: that release cannot be changed. A skip needs a leader, and one that does not hear the silent nodes either.
A node that returns loses its copy of the writes that were given up, so whoever wants to salvage them copies its disk first.

**The first fix named nodes.** Its entry named the silent members, which then dropped those partitions, and from which nobody took anything meanwhile. Attempts to break it found three holes.
A replica whose own log lacked the entry fetched the write from a returning node. A node that returned within 100 ms of the entry split the replicas for good. And a forced node that was later given an older disk of its own was not told to drop anything.
The first two were patched, with rules on who may ask and answer whom. The third could not be, since the forced nodes' copies are the ones that count. To name the writes closes all three, and those rules are gone.

**Not chosen.** A note on the nodes that skipped does not reach those that copy from them. Trimming the order log takes up to 50 s. A placement without the node would miss the broadcast partition, and not stop the fetching.

**A force that did not bring the store back.** Under random faults with `force-rejoin`, a fifth of the runs did not recover. There were three causes.

- Lost writes were given up one at a time, three a second. One entry now names all that the same denials were about, and 5,000 take under 10 s.
- A node forgot the force if it was still loading, or otherwise waited for nothing just then. It now keeps it until it has caught up with a leader. Reading the code found this.
- No copy of some partition was left, and nothing said so. Nothing can bring that data back, and to begin the partition empty would leave holes all over the tree. So `status` and the command say it, the command fails, and the store goes on once a copy returns.

**Tests.** `ForcedSkipTest`, and `OperatorTest.aNodeThatComesBackWithSectionsThatWereGivenUpByForceAnswersAsItsPeersDo`. `ForceAfterRandomLossesTest` harms every disk at random, and forces at most twice.
In each of its first 120 seeds the store came back with replicas that agree, or, in three, said that a partition was gone.
