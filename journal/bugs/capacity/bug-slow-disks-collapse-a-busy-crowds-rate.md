# Slow disks collapse the rate of a busy crowd, and its clients leave

2027-01-10 · current

A model found it while [combining the limits](../../experiments/combining-the-limits.md), which has the steps.

**How it shows.** 8,000 sessions with T = 10 s do not wait for their replies, and the store's syncs turn slow. Clients hear nothing for 2T/3 and leave. Over TLS their handshakes can then fill the cores, and live sessions expire.

| Offered a second | Added to a sync, ms | Done a second: before; after | Left their connections | Expired |
|---|---|---|---|---|
| 20,000 | 100 | 20,000; 11,000 | 2,400, nearly all in the first 10 s | 0 |
| 12,000, over TLS | 400 | 12,000; 700 | 600 a second | 0 |
| 60,000 | 400 | 22,000; 170 | 500 a second | 0 |
| 60,000, at T = 40 s | 400 | 18,000; 680 | None for 20 s, then 230 a second | 0 |
| 60,000, over TLS | 100, then 400 | 25,000; 430, then about 100 | 500 a second at first | 1,438, and 17 of 50 stock Java clients |
| The same, which had [collapsed already](bug-an-overloads-reconnects-keep-it-collapsed.md) | 400 | 1,400; about 200 | 200 a second | 4,289, and 9 of 50 |

**The causes** were two, and the finder's reading had only the first.

1. Over such syncs a batch takes 1.3 to 2 s, and misses the greatest target of 1 s. So the pipelines' room stayed at its floor, and at an eighth of that in a probe. Overdue batches waited for it.
2. A session begins no call during a chore, such as dropping its spent watches. Chores waited in the lane for upkeep, "for which nobody waits". That lane ended under 500 pieces a second, and was given about 1,000, since each session may leave a tally of its watches every T/3. Its queue passed 13,000 and kept growing, and more and more sessions stood in it.

**The fix.**

- An overdue batch passes the room's size, as far as the heap allows. That is 4 MB of charges for each 512 MB of a loop's heap, up to 16 MB.
- A batch is overdue sooner, by the time that recent ones took.
- Chores have a lane of their own, which grows with the time of a commit. A session has one tally under way at most.
- What cannot begin in time is [refused](bug-an-overloads-reconnects-keep-it-collapsed.md).

| The third row, one run each | Done a second, after 10 s | Left, a second |
|---|---|---|
| Before | 170 | 500 |
| Overdue batches pass | 1,200 | 270 to 520 |
| And are overdue sooner | 1,400 to 2,700 | 230 to 540 |
| And chores have their lane | 4,800 to 5,600 | 65 to 140 |
| As it landed, on servers that were behind before the disks slowed | 3,700 to 5,200 | 90 to 185 |

A turn that began by its deadline stayed in the fair queue until it came up there. Without room it never would, and the queue grew by hundreds a second, so it is now swept.

**Not chosen.** A higher bound for the base time would let the room grow by itself. But a probe on starved cores found 450 ms over a quick store, so its target would grow too.

**What is left.** Clients still leave, and the refusals showed no gain in that run. We did not rerun the rows with TLS, in which sessions had expired.
A batch that has begun cannot be refused, and the slowest took 4 to 10 s, with much of that spent on contended znodes. Long writes have no deadline at all.

**The test** is `BusyCrowdTest`, where the one for long writes is expected to fail.
