# Slow disks sent healthy listeners on

2027-01-10 · replaced in part by [A replay held back the shared feed](bug-a-replay-held-back-the-shared-feed.md)

**Found by** a model, running the load of [an old bug](bug-shared-feed-outgrew-its-trimming.md) again. Two causes are fixed, and a limit is left.

**How it showed.** Nine clients only listened to 8,000 events a second, with syncs of 250 ms and heaps of 1 GB. In 250 s each was made to reconnect three or four times, and got about 1.8 times its events. The store held up to 353 MB of 564. On 0.4, which shed such events, none reconnected.

## Two causes

| Cause | How we knew | Fix |
|---|---|---|
| A commit took one pack of 64 kB of events. A round of 9 s brings over 200, and a commit took 0.85 s. | By reading. An earlier attempt fixed only this, and seven of nine were still sent on. | A commit takes up to 256 kB of compressed packs. |
| Events that were due to be folded were charged as their frames: 11 MB a round for each listener, against a room of about 85 MB for all. As packs they take 0.2 MB. | With 64 packs a commit, a round's fold took under 6 s. Two listeners were still sent on after a minute, each with a charge of 11 to 12 MB. | A fold is charged for each pack as it is made, and ends if that has no room. |

We had guessed that the folds were still too slow. They were not.

## The limit: a million events

Those listeners are now sent on after about 150 s, by the [bound of a million events](bug-a-fast-listener-expired.md). The old events would have room for longer: at 3.2 bytes each, nine listeners fill 85 MB in six minutes. What has no room is the new changes that come while they are repeated.

A replay holds back the shared feed, which grew by 3.5 MB a second. The store had about 350 MB to spare, which is 100 s. Nine replays at once ran at some 24,000 events a second each, and so gained 16,000 a second on the stream. That allows 1.6 million events, or 200 s of listening.

We tried [to keep every listener for five minutes](keeping-a-listener-for-five-minutes.patch). The load's script then ran for its 240 s with no hang-up, but only because it ends before the replay. A longer run filled the store, so we took that out.

Each row is one run with nine stock Java listeners. They shared four cores with the cluster, on a machine with a load of 20 to 110. No listener expired, and none that had caught up lacked a zxid.

| Bound | Sent on after | The store, of 564 MB |
|---|---|---|
| Five minutes | 300 s | Full 110 s later, and writes were refused |
| A million events | 150 s | 496 MB and still rising, when the writers stopped 90 s later |
| The same, beside a build and a test suite | 115 s, probably for overdue folds | Full 130 s later. The replays were hardly faster than the stream. |

## What is left

- A replay should not hold back the shared feed, but fold the new changes as it packs those of its own log. Until then, long replays can fill a small store. Under this load they are now over twice as long as in 0.5, so that is likelier. We did not run 0.5 beside it.
- In each run, four to six listeners lost their connection once more near the end of the replay, and began it again. That doubled the time for which the feed was held. We have not found out why.
- A client that never asks must reconnect at some time, since [nothing else confirms its events](bug-time-passed-for-a-receipt.md).

**Tests.** Both of `SlowFoldTest` fail without the fixes. Three of `EventBudgetTest` are still expected to fail.
