# The best-placed leader

2027-01-10 · current

## Problem

With a node in each of three regions, 30, 60 and 80 ms apart, whichever was elected stayed leader. The far one needs 60 ms to reach a majority, and the others 30.
A leader handed over for its links only if they were three times as slow as the best, and 10 ms more.

## Options

| option | verdict |
|---|---|
| Lower that factor. | The figure is of the slower pings, so it rises with the load. [It has moved the leadership at the peak before](../../measurements/failures-at-the-peak.md), when that costs most. Not built. |
| Let the operator name a zone. | It is one more setting, and is wrong once that region is degraded. Not built. |
| Weigh where the servers are. | The store knows how many clients reach each voter, but not from how far. Not built. |
| **Go by the quickest ping of the last two seconds.** | Load hardly moves that. Each voter tells the others its time to a majority, in a message of format 0.6. |

The leader hands over if its own time has been a quarter and 5 ms more than a fit voter's for 3 s. No voter that it hands to can then hand back, and within one region nothing ever moves.

The same rule serves [five voters](five-voters-with-three-copies.md). One without data cannot order a bundle early, so its time counts twice, and 10 ms more.

## Measured

`RegionsTest` has those three distances in virtual time. A client in the central region takes over 60 ms for a write under the far leader, and under 40 ms once that has gone. Whichever region is then lost, commits stop for under 2 s, and each that was acknowledged is there.

On real processes, `local slow-link` delayed the three nodes by 5, 25 and 55 ms, and the one server by 5. The far node led, and handed over 6 s later. `bench fleet --strict` ran at 300 writes a second, once for each row, on a crowded host.

| | writes a second | write p50 / p99, ms | read p50 / p99, ms | expired, or wrong |
|---|---|---|---|---|
| All three up, for 10 s | 302 | 55 / 114 | 37 / 98 | none |
| The central node, which led, frozen for most of 25 s | 293 | 158 / 651 | 121 / 438 | none |

In the second row the server had no replica near it either. We did not measure the peak rate across regions.
