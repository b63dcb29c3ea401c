# Resizing, as an operator sees it

2027-01-05 · current

## Problem

The store's leader admits nodes and moves partitions by itself. That leaves three questions: what a command waits for, how
a node knows that it is to join and not to found a store, and how to test a change that lasts for many seconds.

## Options

These were weighed on paper. None of them is a matter of speed.

| Question | Option | What speaks against it |
|---|---|---|
| Who drives a removal? | The command, step by step | An interrupted command leaves half a move. |
| | The leader, while the command only watches | A removal cannot be called off. |
| When does the command give up? | After a fixed time | Copying takes as long as the data is large. |
| | When nothing has moved for a minute *and* a node is silent or the store does not serve | A move that is stuck on a healthy store is waited for without end. |
| How does a node join? | A flag for its first start alone | A unit file would need editing after that start. |
| | Its address is not in the layout | A node that is its own only seed cannot tell a wiped disk from a new store. |

## Choice

We took the second of each. `--join` only supplies the seeds and finds the node's own address, so the same command restarts the
node later. It refuses a seed that is the node itself. `local add` and `local remove` rewrite `store.nodes`, so no wiped node of a local
cluster can found a second store, and [the guide](../../../docs/operate/resize.md#add-store-nodes) tells operators to do the same.

In the simulator, resizing is one more fault among the others, and excuses nothing. A run must end with a balanced store. We
measured seeds 1 to 1,000, and all passed. They added 576 nodes, removed 235 that were running and 83 that were out, lost a zone 298 times,
sealed a log 274 times, and lost two disks of five at once 52 times.

A replaced node comes back in the simulator after 5 to 25 s, member or not. It cannot stay away, because a second node that crashes
meanwhile rightly waits for it. The chaos run does one such fault at a time, and there the dead node never returns.

## Wrong guesses

- Those thousand seeds missed a plain bug that the first test on real processes found: a node whose only seed was a follower was never
  admitted. The simulator had given every node every address. It now gives half of the new nodes one.
- `local add` first waited until nothing was left to move. With five nodes, one of them dead, that never came: the plan gave the dead node
  some partitions, and the store rightly kept them where they were. The chaos run found it. The command now leaves such moves out.
- A new node believed a store once most of its members had shown the same id. Its own admission made it one of those members. So with one node of three dead, and its own address
  in `store.nodes`, it was admitted and then waited for ever for a third voice. A chaos run found it, and the simulator had never listed a new node among its own seeds. It now counts only the others.
- `local up` used to work out every port from the numbers of nodes. After a removal that would give one node's disk another member's address,
  which the store rightly refuses. So the plan now records each node's ports.
