# Why was it slow? Mark the stages, and ask the store afterwards

2027-01-10 · current

## Problem

A model that used the console as an operator would saw a write of 993 ms in a chart, and could not trace it to a time, a path or a client.
Histograms were all that a server kept. An answer had to tell a slow disk, a slow link, a limit and a contended znode apart, cost
the main job under 1%, and not make worse a backlog in which every request is slow.

## Options

Only the choices in bold were built, so the others have no figures.

| To time the stages | For and against |
|---|---|
| Read the clock at each stage | Three to five more readings for every request. |
| Trace one request in a thousand | The one write of 993 ms would be missed. |
| Times in each `Step` | Every request allocates more. |
| Times in each connection | One more cold cache line for every request ([a flat connection](../requests/a-flat-connection.md)). |
| **Times in one array of the loop, by the call's place** | Places are used again newest first, so they stay in the cache. |

A plain request reads no clock for this. Its step begins in the turn in which its frame was timed, its commit is timed by `TimedStore`, and
its answer was timed already. Only a step that waits reads one: behind another step, for room, for events, after a conflict, or at an owner.

| To tell a disk from a link | For and against |
|---|---|
| By the stages alone: a slow commit is the disk, and a slow read too is the link | Slow links between the voters slow only commits. On slow disks a read took 104 ms. It names no node. |
| The store's times in each outcome | Exact, but a new format, and bytes in every commit. |
| **Ask the nodes after a slow request, at most once in two seconds** | Free while nothing is slow, and uses the question that `signalbox status` has. It misses a fault of under about two seconds, which is then called `store`. |

Hardware comes before the longest stage, if it is slow enough to explain the wait: with syncs of 300 ms, writers of one znode spend most
of their time in `contention`, and the disk is still the cause. The server's ticks are the control, since they wait for no client and no znode. If they stopped too, neither is blamed.

**Bounds.** A loop keeps its ten slowest of a second for each longest stage, and only counts the rest. One list for all would let a client under a limit hide everybody else.
A request must be 1/32 slower than the one that it displaces, because in a growing backlog every request is the slowest yet, and each would allocate.

## Wrong guesses

- A contended znode whose owner had a slow link was blamed on contention by the other server, which saw only a long wait at the owner. It now times its peers too.
- With slow links on all voters, one write of 903 ms was more than six trips of 120 ms, and so was blamed on nothing. Hardware that slows every write now gets the blame for such commits.
- The store's gossip has a sync time, but caps each sync at 40 ms and lags by seconds. So a verdict that blames no hardware waits for a second look.

## Results

`CostTest` runs with the log on, and none of its bounds moved. `BlameTest` has the causes in virtual time, over the built-in store.
On `local up --stores 3 --servers 2`, with kazoo, on a machine that others kept busy:

| Fault | Slow requests | Blamed on |
|---|---|---|
| None | 0 | |
| `local slow-disk` of 300 ms on all three | 24 | `disk`, all |
| `local slow-link` of 80 ms on one server | 35 | `link`, all |
| `limit set --writes 5` | 26 | `limit`, all |

The cost was counted and not timed: the machine was too busy to show 1%.

## What went wrong, and what it misses

- The first version named every slow reply with `Reply.isFailedMulti`, which reads a body that a delete lacks. **So one slow delete stopped its server.** Its tests had sent only sets, creates and reads, and the simulator's seeds ran without the log. A model that ran `chaos` found it 16 minutes after it was merged. Code that runs only when things are slow needs every kind of request sent through it.
- A request that waits in the socket of a paused server is timed only from when it is read. Four stops of 0.6 s delayed a lone client four times, and nothing was logged.
