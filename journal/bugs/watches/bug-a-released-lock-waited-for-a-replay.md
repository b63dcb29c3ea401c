# A released lock waited for a replay

2027-01-10 · current

**Who found it.** A model, checking [the fix for listeners that are behind](bug-a-listener-that-was-behind-was-never-served.md).

**How it showed.** A listener reconnected with seconds of events to catch up on, and deleted its lock. The lock stayed until the replay had caught up, which on a link no faster than the changes was never.

**The cause.** A replay's pages are steps of the session, and they took every turn. No call could begin beside them, since its reply would have passed the events that had yet to be read.

**The fix.** A write takes every other turn of a paced replay, and commits at once. Its reply then waits, and the replay goes on as if the session were idle (`Watcher.aheadOfReplay`). It sends no event past that reply's zxid, and lets the reply go once it has read through the commit.

Three things had to wait all the same.

- **The answer to the list** was kept until the end, so no write could be next. It now leaves, with the client's old zxid, if a write is behind it.
- **A read that sets a watch** is not batched behind the write. The replay reads the shared feed only for watches that are held, and would have missed that one's change.
- **A refusal by the gate** takes its zxid from the cursor, which is past the replay. It is given only afterwards, as before.

**The result.** On real processes a listener read a replay of 60,000 events at 3,000 a second, and deleted its lock after 2 s. In one run the lock was seen gone 0.4 s later. The reply came after 18 s, behind all those events and in order.

**The cost.** A replay pauses for each such commit. A write whose connection breaks meanwhile has now taken effect, which `CONNECTIONLOSS` allows. A plain write tests one more field of its watcher, and only if it is batched with a watch.

## What stays

Only the oldest calls begin. A release that is behind a read, or behind a write that is waiting for its reply, still waits for the replay. A cache that reads a znode at each event has such reads. A listener that is behind without a reconnect has the same limit.
To lift it, a session would have to execute all its calls and hold their replies, without a bound, or else lose its rule that a step ends with its replies. We did not build that.

**The tests.** `TakingTurnsTest.soIsOneThatHasReconnected` and `WriteInReplayTest`, whose last test is expected to fail.
