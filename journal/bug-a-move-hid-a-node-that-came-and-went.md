# A planned move hid a node that came and went

2027-01-09 · current

**Who found it.** It was a known issue. A model testing the standby showed it for a planned promotion too.

**How it showed.** A client watched a missing node. After the move another was back a second sooner, and created and deleted it. The first got no event.

**The cause.** No one-shot watch was taken along, and a missing node shows nothing.

**The fix.** A move or a promotion looks at the first 16,000 subscriptions to data, and takes those on missing nodes along, in the room that the listeners leave. Any other one-shot watch can go by its node.
At first a session got only 1,000, as a model that tried to break this found. They now travel in parts of 100.

**Not chosen.** To take all would keep both clusters down while millions are read, [which costs sessions](bug-listeners-stretched-a-promotion.md). To log every create for a while after a load [filled the store](bug-a-load-brings-no-persistent-watches.md).

**The cost.** Two more rounds of reads while no cluster serves, and up to 16,000 more subscriptions to load.

**What is left.** The watches past that number, and all after an import, since ZooKeeper's files name none. Also a node that came before the stop, if that event was not delivered. ZooKeeper misses all of these at every reconnect.

**The tests.** `LoadedWatchTest.afterAPlannedMoveAOneShotWatchHearsOfANodeThatCameAndWent`. The one after it is expected to fail.
