# Slow disks collapse the rate of a busy crowd, and its clients leave

2027-01-10 · current

**It is open, and no fix has been tried.** A model found it while [combining the limits](../../experiments/combining-the-limits.md), which has the steps.

**How it shows.** 8,000 sessions with T = 10 s do not wait for their replies, and the store's syncs turn slow. Clients hear nothing for 2T/3 and leave. Over TLS their handshakes can then fill the cores, and live sessions expire.

| Offered a second | Added to a sync, ms | Done a second: before; after | Left their connections | Expired |
|---|---|---|---|---|
| 20,000 | 100 | 20,000; 11,000 | 2,400, nearly all in the first 10 s | 0 |
| 12,000, over TLS | 400 | 12,000; 700 | 600 a second | 0 |
| 60,000 | 400 | 22,000; 170 | 500 a second | 0 |
| 60,000, at T = 40 s | 400 | 18,000; 680 | None for 20 s, then 230 a second | 0 |
| 60,000, over TLS | 100, then 400 | 25,000; 430, then about 100 | 500 a second at first | 1,438, and 17 of 50 stock Java clients |
| The same, which had [collapsed already](bug-an-overloads-reconnects-keep-it-collapsed.md) | 400 | 1,400; about 200 | 200 a second | 4,289, and 9 of 50 |

**The cause,** by reading. The room for pipelines has a target of twice the base time, and `BaseTime` counts at most 500 ms. Over such syncs a batch misses that target, so `AdaptiveWindow.resize` holds the room at its floor of 1 MB. That is some 170 batches in a round trip of over a second, for 4,000 sessions that each need an answer within 2T/3.
The run at T = 40 s shows that the reconnects are not the cause: the rate had fallen before anybody left, with the servers half idle.

**A fix to try.** Let an overdue batch in past the room's size, as far as the heap allows. Let that room grow over a slow store, as the one for short writes does.

**The test.** There is none yet.
