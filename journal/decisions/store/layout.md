# The layout is an entry of the order log

2027-01-05 · current

## Problem

The first store's nodes were fixed at its first start. With six nodes, 12 of the 15 pairs of failures stopped every write, and three zones were safe only if
`store.nodes` happened to be in the right order. While one node was down, even a clean restart of a second stopped the service (all [given](../architecture/goals.md)).

## Options

None of these was built twice. They were decided by argument.

| question | options | what decided it |
|---|---|---|
| Where does the layout live? | In each node's configuration; in a separate coordinator; in [the order log](order-log.md) | In the log, every node changes at the same round, and a new leader knows all that a move has done. |
| How many partitions? | 768, as the design suggested; 96 | Each is a checkpoint file and a line in every report. 96 divide evenly among up to 32 replica sets, which is 96 nodes. |
| Who shares a partition? | Any three nodes; a few fixed sets | A bundle is one message for each replica of each set that it touches, and packets are what [these networks](../requests/packets.md) lack. |
| Who is a witness of a clean stop? | Store nodes; servers too | Servers would need a protocol of their own. The cost is a limit on stores of three nodes: see below. |

## Choice

`Planner` is a pure function from the members to where everything should be. It spreads copies over zones and moves no more than it must. `Rebalancer`,
on the leader, takes one safe step towards that each second. So an interrupted move needs no recovery: the next leader finds the same plan. A changed plan undoes it.

A partition moves in three entries. The incoming nodes start to get its writes and copy its checkpoint; they become its replicas; and the outgoing nodes
drop it, once most of the new ones have a checkpoint from after the switch. Until then an outgoing node may hold the only other copy of a write. A bundle
names the layout that it was cut for, and the leader refuses one that was cut for another. Voters change one at a time, adding before removing.

Five copies are the same code with larger majorities.

### Moves go round a dead node

At first the plan knew nothing of failures, so `remove` waited for ever if it gave a partition or a vote to a dead member. Draining every node that is silent for long would mend that, but would copy a third of
the data for a reboot, and could fill the others' heaps unasked. So a dead member is left out only if a move that is due anyway would give it something new, after 10 s, and only if no zone is lost by that.
Who is dead is the leader's opinion and is not logged. A new leader therefore takes no step that hangs on it until it has waited those 10 s itself.

### A copy has no past

A replica cannot answer for versions from before it copied a partition, and used to call them too old though they had seconds to live. Copying five seconds of history would have been a second format. Instead the client
asks the other replicas, and a partition switches only once one of its next replicas has every live version. That delays a move by up to 6 s when all its replicas are new, as from three nodes to six. The figures below are from before that.
It does not wait while [the order log is full](order-log.md#the-log-stops-at-a-bound), since no version expires then.

### A founder that names only itself

An empty disk and a `store.nodes` of one are exactly what a new store has, so the founder of a store that has grown cannot tell by itself. Refusing to grow until its list is longer is safe, but seemed to need a restart of the only node.
[The closing review](../../experiments/closing-review-of-the-store.md) added that refusal, and the node now reads its list again while it runs. The three smaller guards that we had chosen stay, for a machine whose list goes back with its disk. The founder listens for 1.25 s. We first chose 500 ms, since members call every 50, but a call to a machine that was off hangs for a second before it is made again. It stops if they get through later, and gives an old disk another store's id, because it may have led the same term as the real leader. And a client that
knows of more members ignores it. What is left is in [the guide's limits](../../../store/builtin/README.md#limits). `dev` does not wait, since its port is never the same.

### A clean restart needs no dead peer

A disk cannot show that it is not an old copy, but it can hold a token that works once. On SIGTERM a voter stops voting, asks other nodes for a random token each, and
ends its log with a *seal* that names them. A witness keeps its token only in memory, and honours it only for the first process that surveys it. With a majority of its witnesses,
the node has forgotten nothing. Letting either witness do would be wrong: the node could redeem the seal at one, commit, go back to the old disk, and redeem it at the other.

So on three nodes, "A dies, B is restarted" works, since C is then the only witness. "B stops, A dies, B starts" still waits for A.

## What was measured

Each figure is one run of `6a10a78`, on [the same machines](order-log.md#the-two-real-stores-side-by-side) as the order log's. None gave a wrong answer.

| figure | measured | goal | verdict |
|---|---|---|---|
| From 3 nodes to 6, under `fleet` at 100,000 writes a second with 3 million nodes | 55 s | 2 minutes | met |
| Back to 3, until `remove` returned | 64 s | 2 minutes | met |
| Connections dropped | none | none | met |
| The write p99 of each second while growing, which was usually 120 ms | 390 to 920 ms for the first 6 s, and then at most 220 | twice the usual | **missed** for 6 s |
| The same while shrinking, which was usually 75 ms on six nodes | 264 for one second, and then at most 185 | twice the usual | **missed**, narrowly |
| `bench store` on 6 nodes of 4 cores, with five copies | 211,000 a second, where three copies give 311,000 | | |

Then a zone of three was cut off silently, with two of the six store nodes and a third of 30 servers, under `fleet` with a session timeout of 15 s. That was `319fc49`. No delay was added between the zones, since
these machines are 2 ms apart anyway. A separate client wrote in a loop, and another, with a timeout of 10 s, held a lock in the lost zone.

| figure | at 150,000 writes a second | at 100,000, with the leader in the lost zone | goal |
|---|---|---|---|
| The writing client's longest wait | about 1.3 s, and often 0.5 | 0.8 s | 1 s |
| The dead client's lock was gone | timeout + 1.6 s | timeout + 1.6 s | timeout + 5 s |
| Live sessions that expired | **1,143** of the 23,099 that lost a connection | **9** of 19,033 | none |

**So the goal that no live session expires is missed.** A stock client waits out two thirds of its timeout at a silent server, so all of the zone's clients have the same five seconds in which to come back, and
they try dead servers too. The run at 150,000 began on cold servers, and had [a backlog of 15 s](order-log.md#ten-minutes-at-the-users-rate) before the zone went. [A later run](../../measurements/main-job-second-round.md#what-was-measured) has the likely cause.

We did not trace the first 6 s of growing. The new nodes' JVMs were cold then, and already had to take half of all writes.

## Wrong guesses

**That a node which is catching up knows the members.** It goes by the layout at the start of the leader's log, which may be from when the store had one node. The founder of such a store, given an
empty disk, took itself to be alone and refused to start. A review found it.

**That a move can always wait for old versions to expire.** Rounds are the store's clock, and a full order log stops them. If two replicas of a set were lost for good, and its partitions were to move to new nodes only, the move
waited for the log and the log for the move. A review found it by reading, and `FullOrderLogTest` plays it.

**That another store's id keeps an old disk from serving.** It did so only while the other members could be heard. Restarted out of their reach, the founder served its old data again. It now stops even if it hears nobody. The same review found it.
