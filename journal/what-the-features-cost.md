# What the rest of the protocol costs the main job

ACLs, standing watches, containers, backups and metrics were allowed to cost `fleet` 5%. They arrived
mixed with work on speed, so no pair of commits shows what they cost. We made a scratch build of
`8c8d6e0` with their part of a request taken out:

- the ACL checks, a delete's conflict on its parent, and the credentials in an order
- the read of the notices, and the tripwires
- the read of the backup's key, and the conflict on it
- a node's lifespan, and the look at it on each write
- the timing of requests and of calls to the store, and the sample of hot paths

Each cluster had three store nodes and two servers, on 18 cores that nothing else was meant to use. The
machine's other 14 were busy. All runs exited 0. CPU is that of all five nodes, less the JIT compiler's.

| | with the features | without | they cost |
|---|---|---|---|
| **In turn**, 25,000 writes a second: us of CPU a write | 335 / 337 / 349 | 324 / 307 / 337 | 5.5% |
| **Both at once** on the same cores, 15,000 each: the same | 353 / 367 / 376 / 368 | 355 / 365 / 378 / 366 | -0.6% to 0.5% |
| **Both saturated**, six cores each, swapped each time: writes a second | 25,395 / 23,786 / 26,688 / 26,480 | 23,202 / 24,200 / 25,875 / 26,724 | -9% to 1.7% |

**The first row is over the limit, and we do not believe it.** One build differs from itself there by
10%, because the machine drifts from minute to minute. Running both at once cancels the drift, and then
four pairs agree within 1%. But that could flatter: at a fixed rate, a server with more to do makes
larger batches. So the last row asks what the limit is about, the most that a cluster can carry. It is
noisier, and its worst pair loses 1.7%. A profile puts 0.8% of all CPU in the code for notices, the
backup and the metrics, which leaves out their work in the store.

So the cost is **about 1 or 2%**, and too small for this machine to say which. We had meant to read the
backup's key once for each loop and version, and not in each transaction. We left it.

This is the cost to those who use none of it. In `fleet` every node has the open ACL, nobody has a
standing watch, and no backup runs. [TLS](tls.md) and [a running backup](backup.md) cost more.
