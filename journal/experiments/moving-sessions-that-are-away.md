# Moving sessions that are away, and racing cleanups again

2027-01-11 · current

A model that had not written them tried to break two fixes, and followed a lead. [The fix of the moves](../bugs/recovery/bug-a-move-after-a-cold-start-loses-shared-events.md) held. It found two ways to make a dead client's lock late, and both are fixed.

## Moves

[The script](moving-sessions-that-are-away/away.py) takes 37 sessions through cold starts, moves and promotions on real processes, with a T of 12 s. Twelve are owed events of a recursive and a one-shot watch. Four of those only shake hands for 42 s, which outlasts the shared feed's own retention. One listener is idle, one client is dead, one sends a write behind an abandoned handshake, and twelve claim zxids that are too high. Each case ran once.

| Steps | Events, and the abandoned write |
|---|---|
| A cold start and a move. Also with two of each, after an idle time. | Right |
| After a cold start: a promotion and a move to FoundationDB, or a move to it and a move back | Right |
| A server of 0.6.0 runs between a move and a promotion, or between two stores on FoundationDB, and meets none of the clients | Right |
| 0.6.0 runs the old cluster and makes the backup | Right |
| A rollback to 0.6.0 after each client's first handshake | Right |
| Two moves with no cold start, to one server of each version | Right |
| 0.6.0 throughout, as the control | Events are lost, and the write lands. |
| 0.6.0 takes the first handshakes, or makes a second move of such sessions. Four cases. | The same, and no worse |

In every case no live session expired, and the dead one's lock went by T + 1.6 s. After a cold start both versions refused the same zxids. So 0.6.0 misread no row. The clients were the script's own, and no stock ones.

A restore that leaves FoundationDB looks for the old store with its own settings' client library. Ours had none at first, so it said that the old store did not answer, and refused.

## Quotas

[The earlier script](racing-the-early-cleanups/last.py) ran 28 rounds with syncs of 500 ms, in which six or eight clients set dead sessions' ephemerals. No quota's usage stayed wrong: the recount mended each within 8 s. These quotas were small. Its new `limits=1` keeps setting the quota's limits, and `limits=2` keeps deleting and making it. That showed [a late lock](../bugs/sessions/bug-a-changing-quota-made-a-lock-late.md).

## The lead

It was right: [a cleanup that was sent again counted no conflict](../bugs/sessions/bug-a-cleanup-that-was-sent-again-counted-no-conflict.md).

## The changed tests

They are as strict as before. `UpgradeTest` changed only a version's name, and the fix of the shared folds only added tests. The control in `MovedWatchTest` no longer killed the old servers first, so its promotion differed from the case beside it in more than the cold start. That step is back.
