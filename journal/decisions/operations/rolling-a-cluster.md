# Rolling a cluster

2027-01-10 · current

## Problem

A model, trying the manual as a platform team would, had to write its own loop to restart a cluster. The loop deposed twelve Curator leaders 16 and 24 times.
It also had only `/ready` to go by. With one of four store nodes gone, the other three were ready, and to stop any of them could stop the store.

## May a node stop?

| Option | Why not, or why |
|---|---|
| The store's health is "redundant". | It is the same for all nodes. A node that is itself the fault could never be restarted, nor one that holds nothing that the dead one did. |
| **Take the node out of each set that it is in, and see whether a majority that has caught up is left.** | It is exact. The sets are the voters, each partition's replicas, and the former replicas of a partition that has just moved. |

`MayStopTest` stops every pair of nodes in five shapes of store, in virtual time. A yes must be followed by writes that succeed, and a no by a store that really stops.
The answer reserves nothing. `roll` is one process and needs no more. [Pods take turns](a-chart-without-a-controller.md).

## Moving a client once

A server can only hang up, and the client then tries its next address. In a plain loop many land on a server that is yet to restart.

| Option | Why not, or why |
|---|---|
| The servers that are yet to restart refuse everybody. | Not built. A client that knows only those, or whose one open server dies, loses its session. And the first server of ten would end with 2.8 times its share. |
| **They hang up once on each session that has time for it. So do restarted servers that have their share.** | The second attempt always gets in. The order lapses 4 s after the command has gone. |

The Java client sleeps for up to a second before each attempt. So a session is passed on only if all the servers that may do so, and two more attempts, fit in half its timeout.

These are 120 idle Java clients with a timeout of 30 s, on three servers, in two alternating runs of each. The machine was overloaded by others, but the times are mostly the client's sleep.

| How | Moves a client | Most for one | Median time away, ms | Longest, ms |
|---|---|---|---|---|
| A plain loop | 1.53, 1.63 | 3 | 524, 475 | 1,013 |
| `roll` | 1.33, 1.21 | 2 | 683, 750 | 2,031 |
| `roll`, with an empty server | 1.00, 1.00 | 1 | 877, 784 | 1,984 |

Without a spare the least possible is one move, plus the share of the emptiest server. No session expired. **The price is that a move takes longer,** and the total time away is about the same.
We chose fewer moves because Curator gives up a leadership at the start of each, however short it is. What the order of the servers gains without the steering was not measured.

## Carrying on

A store node's report names no process, so nobody can tell later whether it has been restarted. `roll` therefore watches for the node's absence while the command runs, and keeps notes in a file.
To go by versions would not serve a change of settings. To go by a server's process id would take a crash for a restart, and skip its upgrade.

Under the checker's load, `roll --exec` took three store nodes and three servers from 0.5 to 0.6 in 43 s. A `local roll` was then interrupted and run again. Every promise held, over 21,000 requests.

## Wrong guesses

The first version took each node for a process of its own. With `combined`, or a command that restarts a whole machine, a server's step also stops a store node, and nobody had asked that one.
Now a server's step also asks the store nodes of its host. That costs something: with a store node down, the servers on the other store nodes' machines wait too.

It also [guessed wrongly which nodes are one process](../../bugs/operations/bug-may-stop-said-yes-without-evidence.md), and [reckoned without balancers](../../bugs/operations/bug-a-roll-behind-a-balancer-expired-live-clients.md).
