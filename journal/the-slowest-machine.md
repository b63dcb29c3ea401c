# Not waiting for the slowest machine

At 150,000 writes a second, single seconds had a p99 of 200 to 900 ms among seconds of 150.

We expected a stall of our own. A watchdog gave every loop a task 20 times a second, and printed its stack
if the task waited. In a minute it found none in the service over 57 ms, and most were the resolver catching
up *after* something else. Three other instruments, second by second, found the causes:

- **The hosts.** The kernel counted up to 3.4 of a store node's 8 cores as stolen, for ten seconds on end.
  One server of sixteen on a crowded host holds 6% of the sessions, and so sets the p99 by itself.
- **The network.** An echo between two store nodes now and then took 60 to 170 ms.
- **The store's young collections.** At 110,000, most seconds in which a node was collecting had a p99 of 160
  to 250 ms, and the others 60 to 95. ZGC does not pause, but it takes a core for a second, and slows the rest.

**Reads go to the promptest replica.** They used to take the three in turn, so a stalled one caught a third
of them. Now each send prefers the replica whose oldest unanswered read is youngest, and a stalled one
catches one send. Half of the servers ran each way in the same run, at 110,000:

| | mean read of the store, ms | reads over 16 ms |
|---|---|---|
| in turn | 8.4 | 9.3% |
| promptest | 7.5 | 5.7% |

At 60,000, and past saturation, there was no difference. Sending a late read again to another replica would
catch the rest, at the price of more packets when there are already too many. It was not tried.

**Other collectors** were no better for the store:

| | collector's CPU, cores a node | what happened |
|---|---|---|
| ZGC | 0.2 to 0.4 | kept |
| G1, 256 MB young, pauses of 6 to 10 ms | 0.2 | every node's pause is everyone's: p50 80 ms at 150,000, p99 over 370 in every second |
| generational Shenandoah, on an earlier store that made more garbage | 0.8 to 1.2 | no gain in p99 |

On servers, ZGC with and without huge pages, and G1, differed less than the machines did.

A commit still waits for every lane, and so for the slowest of six machines. That is the design's known price.
