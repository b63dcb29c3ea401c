# A replay held back the shared feed

2027-01-10 · current

**The problem.** Nine clients that only listened to 8,000 events a second [were made to reconnect after a million](bug-slow-disks-send-listeners-on.md), though their events had room. The bound could not be raised, because the replays then filled the store. Some listeners also lost their connection again near the end of the replay, and nobody knew why.

## Three causes

| Cause | How we knew | Fix |
|---|---|---|
| A reader took its sources out of its queue while their page was on its way, and so looked finished. With one source left that was nearly always. New changes then went to the heap instead of staying in the log, until the connection was closed as over its budget. | The server counted two overruns for two lost connections. In virtual time, 20 MB waited where the bound is 1 MB. | A page under way counts as unread. |
| A replay held back the shared feed, at 3.5 MB a second. | The store grew by that until the last replay ended. | Each time that comes to the room for events, the unsent changes are folded as sent ones are, and the feed is let go. A replay waits while its folds are a whole stretch behind. |
| Half of the loop's time went on hashing each event's path, for a filter that says yes to everything. | A profile. | It is not hashed. |

A client whose events have room now keeps its connection for at least five minutes.

Such a fold never loses anything. It is called off at a change of a one-shot watch that the client may hold, at a long ACL, if something else has trimmed the logs, or past twice the room. The feed is then held as before.

## Measured

Each row is one run with nine stock Java listeners, one server loop, syncs of 250 ms and a store of 564 MB. All shared six cores on a machine with a load of about 100, so the rows differ in their CPU too. No listener expired, or lacked an event, or got one out of order.

| Code | Sent on after | The store's peak | Lost again in the replay | Most events behind |
|---|---|---|---|---|
| Before | 160 s | 542 MB | 2 of 9 | 0.6 million |
| The first two fixes, without the wait | 170 s | 474 MB | 0 | 0.8 million |
| The same, and five minutes | 320 s | **Full,** and writes were refused | 0 | 1.2 million |
| The same, without the hash | 320 s | 491 MB | 0 | 1.1 million |
| The same, with the wait, at a load of 100 to 140 | 320 s | 504 MB | 0 | 1.8 million |

The wait is for the third row's case. In the last run the loop had too little CPU for both folds and replays. The store then stayed near 300 MB, but the replays were no faster than the stream, and ended only when the writers stopped.

**Wrong guesses.** We took the folds to be slow because a history leaves long paths to the feed, and wrote a reader that turns to the feed. These paths were short enough to be in the history, so we took that out unmeasured.
We also expected a fold to be cheap beside a replay. It costs about twice as much for each event, so folding from the start would leave the replay hardly faster than the stream.

## What is left

**A client that never asks must reconnect at some time.** Only a handshake confirms its events. At 3.2 bytes each, nine listeners at 8,000 a second take 230 kB a second, and the room of a heap of 1 GB is 85 MB. That is six minutes. The old script of this load ends after four, and so no longer sees a reconnect.

**Rarer replays are longer.** Each event is repeated once whatever the bound. These took three minutes, and new events were up to 135 s late. With the bound of a million they were about 50 s late. **A server that is short of CPU may not end them at all,** and once the folds have used twice the room the feed grows again.

**The tests.** `LongReplayTest.oneThatWaitsForTheStoreEndsOnOneConnectionToo` and `ReplayRoomTest.oneOnASlowLinkDoesNotHoldBackTheSharedFeed` fail without the fixes. The rest of `ReplayRoomTest` shows that a fold loses nothing, and `SlowFoldTest` has the five minutes. The wait has no test of its own.
