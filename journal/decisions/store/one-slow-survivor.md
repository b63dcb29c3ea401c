# One slow survivor stops nothing

2027-01-10 · current

## Problem

The leader ordered no bundle while most of a partition's serving replicas were 1.25 to 2.5 s behind. With one node of three out, that meant either survivor. And the lag was counted in whole periods, so writes stopped and started.
A model that studied the system's scale found it. In virtual time, with the leader frozen, 50 writes offered a second and a survivor that applies 25, these were committed in successive seconds: 50, 38, 0, 0, 0, 0, 37, 50, 8, 12.

## Options

| Option | Why, or why not |
|---|---|
| Stop only when no replica is current | The other falls behind without bound. It would give up its partitions and copy them while only one node has them, or fill the order log. |
| Stop while the other is over 30 s behind | Not built. Once writes stop, its lag in time still grows until it has applied all that it had, so the stop would last over 30 s. |
| **Once it is far behind, let it fall no further in bytes** | The leader then orders exactly what it applies. |

## Choice

`ReplicaLag` stops bundles as before only while a partition has no current replica, since nobody could read. The last replica of its majority is *far behind* after 30 s, or with a quarter of the order log's room unapplied, or with a longer log of sections than a node keeps.

All 50 writes now commit in every second for the 40 s that `SlowSurvivorTest` looks, and a fresh read takes under 50 ms. Past the bound the rate is the survivor's.

## What it costs, and what is left

- If two of three replicas are slow and the quick one dies, reads wait until another has caught up. That can now be 30 s of writes, where it was 2.5.
- A replica reports its progress after each batch of up to 2 MB, and the leader follows in those steps. We had expected an even rate, and saw steps of 5 s at the test's 425 kB a second.
- A report tells how long a replica's log is, and not how much of it is unapplied. So once a long outage has filled that log, the leader follows the slow survivor from 2.5 s behind.
- This has run only in virtual time. `local` has no fault that slows a node's applying alone.
