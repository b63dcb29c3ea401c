# Counting what a request costs

2027-01-08 · current

## Problem

The request path is about to be rewritten for speed, on machines where a timing means little. Nothing failed if a change added a scan, a task or ten kilobytes to every request.

## Options

| For | Option | Remark |
|---|---|---|
| Where to count | The server's own metrics | They would be rewritten with the code that they measure. |
| | **Proxies for its loops, its store and its links** | Chosen. They know only those interfaces. |
| Whose bytes | The thread's, over a whole scene | The simulation, the model of the store and the clients share that thread. |
| | **The thread's, only while control is on the server's side of a proxy** | Chosen. |
| Steady bytes | In the tests' own JVM | The optimising compiler removes allocations at a time of its choosing. Not tried. |
| | **A JVM of their own, with only the first compiler** | Chosen. Over eight seeds no row's bytes differ by more than 0.1%, and no count in its second decimal. |
| The server's chores | Subtract an earlier stretch of the same server | A lone read came to 8.5 kB with scenes of 6 s, and to 6.5 with scenes of 3 s. Some chores come seldom. |
| | **Subtract a twin of the same age that has no sessions** | Chosen. 5.3 kB. |

## What they cost today

| One job | Trips | Scans | Mutations | Conflict entries | Tasks | Timers | Hand-overs | kB |
|---|---|---|---|---|---|---|---|---|
| A read, alone | 1 | 1 | 0 | 0 | 2 | 0 | 0.1 | 5.3 |
| One of 50 at once | 0.04 | 1 | 0 | 0 | 1 | 0 | 0 | 3.8 |
| A set, alone | 2 | 2 | 3 | 8 | 2 | 0 | 5.1 | 17.9 |
| One of 50 | 0.08 | 2 | 3 | 6.1 | 1 | 0 | 0.1 | 8.8 |
| A lock's create, listing and delete, alone | 5 | 11 | 15 | 20 | 6 | 0 | 10 | 55.7 |
| One of 50 | 2.1 | 11 | 14.1 | 18.1 | 3.1 | 0 | 0.2 | 43.7 |
| A ping with its heartbeat | 0.17 | 0 | 1 | 0.33 | 1 | 1.05 | 0.83 | 3.9 |

Fifty sets share their trips. Fifty cycles of fifty different locks still make two trips each, and a cycle allocates as much as five sets.

The store's client and the sockets are behind the proxies, so their tasks and bytes are not here. `bin/measure --ledger` has those.
