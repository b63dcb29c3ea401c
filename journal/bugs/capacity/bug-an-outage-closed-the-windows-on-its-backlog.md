# An outage closed the windows on its backlog

2027-01-10 · current

**Found by** a model that traced a loop's windows in virtual time, after a pause of the store of 5 s.

**How it showed.** One second of the drain had half the rate of the others. On real processes it had 23,000 writes where later ones had 36,000, beside idle cores.

**The cause.** A [probe of the base time](../../decisions/capacity/admission-over-a-slow-store.md) leaves an eighth of a window for two round trips. It took the round trip to be the slower of two batches, up to a second.
After an outage that was a batch which had met it, or one that had conflicted. Reads that failed during the outage were timed too, so the window for reads was probing before the store was back.

**The fix.** A probe's round trip is at most twice the quicker batch. None begins on times of over 2.5 s, and a read that has failed is not timed.

**The test** is `AccountTest.theBacklogOfAnOutageKeepsAFarStoreBusy`. Without the fix, one of its ten outages was followed by 1,591 writes a second of a possible 4,000. No test covers the failed reads.

[We also gave](bug-an-outage-closed-the-windows-on-its-backlog.java) four loops a model store of 40,000 writes a second, with uneven times and one straggler in 15. They were offered 16,000, and the store was out for 8 s, at eight different moments.
The table has the part of its rate that the store carried in the next 5 s, as the mean and the worst.

| A write takes, ms | 15 | 40 | 70 | 120 |
|---|---|---|---|---|
| Before | 99, 99 | 97, 95 | 87, **65** | 92, 89 |
| **The fix** | 99, 99 | 97, 95 | 95, 91 | 93, 90 |
| Just the quicker batch | 100, 99 | 98, 96 | 96, 92 | 94, 89 |
| That, and the usual time of a write as a base that needs no probe | 100, 99 | 97, 94 | 97, 95 | 95, 92 |

**What failed.**

- Just the quicker batch made a probe too short for a swamped link. A client's longest silence in `TakingTurnsTest` went from 6.56 to 6.60 s, which is past its limit.
- Asking for two slow round trips in a row, or passing over the first stalled one, narrowed the window over very slow disks.
- The usual time gains too little for its risk, which is that loops take each other's queues for the store's nature.

**What it costs.** Nothing that we could measure. An outage of under 2.5 s can still bring a long probe.
