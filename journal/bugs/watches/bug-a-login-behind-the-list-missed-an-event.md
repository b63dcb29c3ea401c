# A login behind the list of watches missed an event

2027-01-09 · current

**How it showed.** A model, checking others' bug reports against Signalbox, deleted a protected node while its watcher was away. The watcher listed its watch, logged in afterwards, and never heard of that. ZooKeeper tells it.
Another found that a watch which had missed one hidden change stayed dead after the ACL was opened: 0 of 3 events came.

**The cause.** The log's entry was withheld by its ACL, and spent the watch. The deletion that the missing node shows needs no ACL, but came later, and found no watch.

**The fix.** A missed change that is withheld from a listed one-shot watch leaves it armed, so that deletion fires. The first such change is also tried again at each login, which mends a set, and a long list too.
To skip the ACL at a list, as ZooKeeper does, would tell anybody of sets to a node that they may not read.

**The cost.** Such an event can follow replies with later zxids. None of them can show the change, since they were not let read the node.

**The tests.** `LateWatchListTest.aClientThatLogsInOnlyAfterItsListGetsWhatItHadMissed` and `aHiddenChangeThatItMissedDoesNotSpendAListedWatch`.
