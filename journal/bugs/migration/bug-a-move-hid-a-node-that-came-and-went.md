# A planned move hid a node that came and went

2027-01-09 · replaced by [A move copies the watch rows](../../decisions/migration/a-move-copies-the-watch-rows.md)

**Who found it.** It was a known issue. A model testing the standby showed it for a planned promotion too.

**How it showed.** A client watched a missing node. After the move another was back a second sooner, and created and deleted it. The first got no event.

**The cause.** No one-shot watch was taken along, and a missing node shows nothing.

**The fix.** A move or a promotion looks at the first 16,000 subscriptions to data, and takes those on missing nodes along, in the room that the listeners leave. Any other one-shot watch can go by its node.
At first a session got only 1,000, as a model that tried to break this found. They now travel in parts of 100.

**Not chosen.** To take all would keep both clusters down while millions are read, [which costs sessions](../recovery/bug-listeners-stretched-a-promotion.md). To log every create for a while after a load [filled the store](../watches/bug-a-load-brings-no-persistent-watches.md).

**The cost.** Two more rounds of reads while no cluster serves, and up to 16,000 more subscriptions to load.

**What is left.** All such watches after an import, since ZooKeeper's files name none. ZooKeeper misses these at every reconnect.

**The tests.** `LoadedWatchTest.afterAPlannedMoveAOneShotWatchHearsOfANodeThatCameAndWent`. The one after it is expected to fail.

## A node that came before the stop, and the watches past 16,000

The first fix took no events along, and left the other watches behind in silence.

**The fix.** A watch now goes along if its node is missing, or its creation may not have been heard of. It brings its unconfirmed events, which are loaded as saved ones. If they have no room, its subscription is dated after them.
For a watch that is left behind or lacks events, the server asks the tree, as it does for a persistent one. The session expires if its client's last reply is from before a planned move or promotion, the node is missing, and its nearest ancestor has ever lost a child and has had a change of children since that reply.

**Not chosen.** To make up a `CREATED` would be a wrong answer. The same rule after an import would expire sessions in every migration, for what ZooKeeper never promised them.

**The cost.** A few more rounds of reads while no cluster serves. A sibling can now expire a session whose watch was left behind: past 16,000 subscriptions to data, past 6 MB, or if its only watch fired minutes ago and it has not read that.

**The tests.** `LoadedWatchTest.evenOneWhoseNodeCameJustBeforeIt` and the four after it. On real processes with 16,018 watches, a move and a promotion each gave 15 owed events, none to two other watches, and expired the one session past the limit whose node had come and gone.
