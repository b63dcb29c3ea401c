# Greedy clients: one budget for memory, and a loop apart for large requests

2027-01-05 · replaced by [account-once.md](account-once.md)

This amends [a-dead-clients-backlog.md](a-dead-clients-backlog.md), whose bound on backlogs is now part of a wider one.

## Problem

An independent check of `c05ab9a` gave us a list of clients that stopped a 2 GB server or made bystanders' sessions expire. There were 135
connections that never read a large reply, 2,600 unfinished frames, 100 honest clients listing a million children, twelve megabyte-sized
multi-reads, and one multi-read of nodes with long ACLs that held a loop for 17 s. Six clients that never read cut a neighbour's pipeline
from 21,000 writes a second to 184. Each queue had a bound of its own, but nothing bounded their sum, and every request was served on the
loop and the links that also carry heartbeats.

We wrote `bench greedy` from that list, and ran it against `c05ab9a`. The deaf readers and the unfinished frames each killed the server.
Beside the huge multi-reads and multis an honest request waited 3.2 and 3.6 s. The run with long ACLs left a loop stuck, and did not end.

## Options

These were weighed on paper, and only the choices were built.

| question | option | why, or why not |
|---|---|---|
| Who gives way when memory is short? | Stop reading from everybody. | A server must read to know that a client is alive. |
| | Close the connection that holds the most. | Thousands of small holders would push out every honest pipeline. |
| | **Close the one that holds the most, weighted by how long it has made no progress.** | Large replies are not closed on but made to wait. |
| How is a pool shared? | Each may take a fraction of what is free, as switches do. | That assumes that queues drain. Twenty clients that give nothing back leave a millionth. |
| | An equal share for each session. | Among 20,000 sessions no cache could have its watches. |
| | **The more a client has, the sooner it is refused.** | Each halving of its holding opens another thirty-second of the pool. |
| Where does a large request run? | On its own loop, in slices. | Operations are pure functions that run again from the start, so slices would be quadratic. |
| | **On one more loop, with links of its own, in queues by size.** | Being pure, they can run anywhere. One queue for a server also bounds their memory. |
| How is it known to be large? | By its type and length. | A listing is twenty bytes, whatever it brings. |
| | **By trying it under an allowance, which the snapshot counts.** | The first attempt is wasted, so Stats and the number of steps are used to stop it early. |

## Choice

`server.limits` has the three mechanisms: a budget for each loop's buffers and one for a server's watches, the rule of the fair share, and
the bulk loop. Heartbeats and events have no reserved pool. They keep their capacity because no client can have much under way on their
loop: pipelines are shortened as the loop fills, and whatever is large is elsewhere. A connection counts in grains of 4 kB, so the usual one
never reaches the budget at all. One simulator seed in four shrinks the allowances, so that the promises are checked on the bulk loop too.

We measured `b59acbd` with `bench greedy --seconds 8`, on three store nodes and two servers with 2 GB heaps and four loops each. It is one
run, on a machine that others kept at a load of 30 to 50 on 32 cores. No node died, and no honest session expired or lost its connection.

| greedy clients | honest p99, ms | longest honest wait, ms | honest pipelined writes a second |
|---|---|---|---|
| none, on a cold cluster | 215 | 334 | 6,800 |
| deaf readers | 102 | 387 | 9,400 |
| unfinished frames | 647 | 983 | 9,000 |
| huge listings (686 served) | 98 | 297 | 10,700 |
| huge multi-reads | 22 | 148 | 10,800 |
| huge multis | 22 | 113 | 11,000 |
| long ACLs | 144 | 975 | 10,700 |
| nested watches | 27 | 40 | 10,600 |
| deaf pipelines | 20 | 33 | 11,600 |
| long watches (6,096 granted) | 20 | 40 | 10,500 |
| persistent watches (59,649 granted) | 26 | 78 | 10,100 |
| fill (937 MB, and then refusals) | 55 | 101 | 9,700, refused ones included |

The pipelines pause between rounds, so about 11,500 is the most that they offer.

With all kinds together (`--seconds 8 --only-together`, the same cluster and one seed) it took two more changes. We measured each state once.
No node died and no honest session expired in any run, and a full store took writes again 8 s after its nodes were deleted.

| state | machine's load | honest p99, ms | longest honest wait, ms | result |
|---|---|---|---|---|
| as above | 62 | 496 | 3,998 | It failed, with 27 wrong answers. The server shed 55 sessions, and honest requests lost their connections. |
| no [shedding](../sessions/shedding.md) under backpressure | 40 to 75 | 320 | 6,029 | It failed, with 233 wrong answers. Nobody was shed, and all those that the report lists were waits. |
| a multi of many nodes starts on the bulk loop | 30 to 72 | 193 | 627 | It passed. |

One more run was begun on the second state by mistake, and stopped before its greedy clients had started.

A profile of the second run showed why requests waited. In ten seconds about 1 GB of values came over the link to the store that all serving loops
share, and its thread was stalled by the collector for up to two thirds of each second. A multi of a thousand checks made its first read there, 60 MB
of ACLs, before it could be weighed. We infer that such reads outlasted the store client's timeout of 3 s and were tried again. Now a multi that sets,
checks or deletes over 160 nodes goes to the bulk loop at once, as a multi-read of that size already did. The price is that honest multis of that
size share one thread, which we did not measure. Creates and pipelines are still weighed only after their first read, since a lower bound on them
would slow every bulk load. The remedy for those is a limit in bytes on the store's answer.

The attacked server's collector still stalled its threads about 400 times in the run that passed. Over half of what it allocates is frames that grow.

## Wrong guesses

- We first moved only reads to the bulk loop, and let large writes merely take turns. With all kinds together an honest request then waited
  3.6 s. A multi of a thousand checks is small on the wire, and reads 60 MB if its nodes have long ACLs. Such a batch now moves too.
- After that it waited 6.4 s, on a busier machine, and only on some loops. Netty reads up to a megabyte from each ready socket before it
  runs any task, and we gave tasks one millisecond a turn. A turn that has read 16 MB now reads each further socket once, and then gives the
  tasks 100 ms. That explanation comes from the pattern of the stalls, and we did not profile it.
- Reading each further socket once was not enough. On a machine of 8 cores [a turn still took up to a second](../../experiments/closing-fault-check.md#a-flood-of-unfinished-frames), and the server shed its honest clients.
- We expected the long waits to come from the flood of unfinished frames. The longest began after that flood had been evicted.
- A large write's turn ended when its connection closed, though the write went on. A client could queue any number by hanging up.
- The test of a herd that asks for more than fits passed on the old code too, because the simulated network spread the replies out. It now
  has the clients pause, and counts what the server has sent.
