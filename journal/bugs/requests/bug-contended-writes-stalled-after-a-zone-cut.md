# A contended node's writes stalled after a zone was cut off

2027-01-05 · current

**How it showed.** Once, on a saturated cluster of 0.2, a sound server answered no write to a contended node for 13 s after a zone was cut off.

**Not reproduced,** in eight runs with three store nodes and three servers in three zones. In each, `bench fleet` offered more than the cluster took, clients made sequential creates under one parent through each server, and the leader's zone was cut off.

| how the zone was cut | runs of each | longest without a write on a sound server, 0.2 | 0.3 |
|---|---|---|---|
| packets dropped, on four crowded cores | 1 | 0.6 s | 0.9 s |
| `local cut`, with a core for each node | 3 | 1.1 s | 1.2 s |

**A likely cause,** by reading only. The client that saw it gave up on a write after 6 s, and then on each handshake after 2 s. The sound server had just been given the lost zone's clients, and in 0.2
[handshakes waited behind writes](../sessions/bug-handshakes-waited-behind-writes.md). So one slow write could have become a long silence. That has been fixed, and has its own tests. Nothing more was changed.
