# The guides could neither empty a full store nor go back to 0.3

2027-01-09 · current

**Found by** a model, following the guides of 0.4.

**A full store.** With 210,000 jobs in a queue, the runbook's `deleteall` lost its connection three times and deleted nothing. ZooKeeper's shell takes no list of over 1 MB. With that raised it failed too, since the runbook's own limit on the path held the operator back.
The runbook now limits the writer, and gives the shell its flags. A command that deletes through the store would be quicker, but would be one more way to change the tree, with its own rules for ACLs and watches.

**Back to 0.3.** `upgrade` said that nodes could still be rolled back, and the first that was ran out of heap. 0.3 keeps its data there, and by default holds under half of what later versions do.
`upgrade` now names the heap that the way back needs. Holding growth to what 0.3 could load was not chosen: this version cannot know the heap that 0.3 had, and a wrong guess would make a working store full by its upgrade.

**Tests.** `VersionsTest`. The runbook's steps have none, and were followed on real processes by the tester's script.
