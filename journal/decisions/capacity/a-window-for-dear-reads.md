# A window for dear reads

2027-01-10 · current

## The problem

FoundationDB throttles no reads, so [an overload put seconds of them ahead of ticks and tails](../../bugs/store/bug-an-overload-of-foundationdb-expired-idle-clients.md). The scheduler counts batches, and a batch may make one query or a thousand.

All runs here are single ones. FoundationDB 7.3.79 (-O2) had three processes with two copies on one core. Four servers of four loops and the load shared three more cores, and kept them 90% busy. The overload is `fleet` at 3,000 writes a second from 3,000 sessions. The rack is `rack-loss`, beside 40 idle holders of locks. T is 18 s.

## The options

| Option | Result |
|---|---|
| First windows of 1/64, alone | A patch by a model that was testing. No loss in the overload. At 1/256, upkeep and resumptions still filled the line and 262 sessions were lost. |
| A gate of 32 queries in the adapter, which tells urgent ones by their keys | A patch by a model that was testing. No loss, but work aged behind it with a version in hand, and a tenth of the rack had gone at T + 70 s. By reading, it also lay below `StuckReads`, which took its wait for a stuck store and gave slices away. |
| FoundationDB's priorities of reads | Not tried. By its source they share out a lock, and do not order a busy process's own queue. |
| **A `ReadWindow` in the scheduler, which `PacedStore` applies** | No loss in either. See below. |

A fresh read waits before it gets its version, and a wide one goes in portions. The window is resized in each round trip, towards a wait of 20 ms in the store for clients and 45 ms for handshakes and cleanups, beyond [a base that probes find](../../bugs/store/bug-slow-storage-was-taken-for-a-queue.md). So urgent work wins across loops and servers, with no message between them. Lanes have pieces in proportion to the window, and the rooms for batches begin at 1/32.

## Asking for less

A server's loops share one tail, and a process shares its looks at the header. A loop has about one batch of heartbeats under way. One scan tells a cleanup that there are no holds, so an ephemeral costs a little over two reads.

| | 0.6 | Now |
|---|---|---|
| Writes a second when 1,100 are offered, which is past the peak | | 900 |
| When 3,000 are offered | None after 30 s | 1,228 over 20 s, and 971 over 45 s |
| Live sessions lost in that, or in the rack | About half | None |
| Commits a second in the overload | | 1,400, and 2,000 before heartbeats shared theirs |

The rates were measured with tolerated waits of 40 and 120 ms.

## Wrong guesses

- **The base time could rise whenever the least window was too slow.** A cleanup's standing queue would then pass for distance, and clients' windows would outgrow the urgent ones. Bounding it by the time of a fresh version was wrong too, since reads may go further.
- **A slow query could be given up as stuck.** In a herd every loop would send a new window four times a second. Now it must have been overtaken. That alone did not cure the slow pings.
- **Cleanups could tolerate 120 ms.** In three racks of seven, idle holders had to move, 4, 13 and 52 times. In the one that was traced, one server's pings took 5 to 9 s. The likely cause is its tail, which gets 80 kB in a trip and fell behind the events. At 60 ms none moved, in one run, and the slowest ping took 3 s.

## What stands in the way of the rack's deadline

One core removes about 1,000 ephemerals a second, and is fully busy. Each costs nine mutations in two copies, and its watchers list its directory again. So 60,000 take over a minute, where the deadline leaves 3.5 s. In proportion that needs some 17 cores, which we did not have. Ticks also take 2,000 of the 8,500 reads a second. They were left alone, since they must find a lost shard in time.
