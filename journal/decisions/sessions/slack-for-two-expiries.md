# Two kinds of expiry had no slack

2027-01-10 · current

**The problem.** Two cases of `ExpiryClockTest` [passed by timing](../../bugs/testing/bug-two-seam-defects-planted-nothing.md), and nobody knew what made their tails. We traced the worst seeds. All figures are in virtual time.

## A lock after several outages

When the store comes back, some twenty ticks are being tried again. The first succeeds within milliseconds, but they are confirmed in order, and the oldest may wait 400 ms to hear that its last attempt has failed.
The clock counted from the first success among the ticks that it confirmed, so one outage lost it up to 270 ms in which the store had been seen to work. It now counts from the first success of any tick. It still counts three usual waits at most.

| 400 seeds each, and a limit of 2 s | Median lateness, before | After | Worst, before | After |
|---|---|---|---|---|
| Three outages of 3 s | 1,503 ms | 1,405 | 2,006 | 1,812 |
| One of 3.5, 13 or 15 s | 1,602 | 1,508 | 1,810 | 1,716 |

Of those, 1,500 ms are the slack that every session gets. We did not make ticks try again sooner: if they got through before heartbeats can, live sessions would expire.

## A server that turns slow as its sessions fall due

A slow server claims only what others pass over. But it renewed the claim on a slice that it was busy with as early as ever, and so kept a cleanup that it needed many trips of 400 ms for.
It now renews 150 ms after a quick server would have taken the slice, and 150 ms before another slow one would. So if all are slow, nothing moves. One that is ending a crowd renews as before, since the crowd may be what slows it.

| The last of 9,600 locks went after, with a limit of 15 s | The three worst runs |
|---|---|
| Before, in 400 seeds | 14.8 s, and two more above 14 |
| With slowness known from the first slow read, in 200 seeds | 14.8, 14.6, 14.5 |
| **With that and the late renewal,** in the same seeds | 12.5, 12.4, 12.4 |

Our first guess was that the server learned too late that it is slow, since the average took two or three reads. That gains nothing by itself. We kept it, since the late renewal needs to know by the first tick, but did not try that without it.

**The cost.** One session with very many nodes might make its server's reads slow, and a second server would then join in its cleanup. That is safe. We did not measure it on real processes.

**The test.** `ExpiryClockTest.andWithTimeToSpare`.
