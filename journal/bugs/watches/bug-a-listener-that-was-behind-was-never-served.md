# A listener that was seconds behind was never served

2027-01-10 · current

**Who found it.** A model, reviewing the design.

**How it showed.** A listener read 4,000 events a second, each four seconds late. The lock that it had deleted stayed for as long as the changes went on. Its log was never packed, and filled a small store in two minutes.

**The cause.** Whenever the link had room, `Watcher.advance` delivered all that had gathered, which filled the link again. Calls and chores came after that.

**The fix.** Events go in slices, and the cursor does not move twice without a turn for calls and chores. A round of retention begins only between two zxids, and goes by the events that were sent. The lock was then gone after 1.0 s, the reply came after 4.1 s, and the store refused nothing in 160 s.

After a reconnect, calls still waited until the replay had caught up. That has [an entry of its own](bug-a-released-lock-waited-for-a-replay.md).

**Test.** `TakingTurnsTest.aListenerThatStaysBehindIsServedAndHasItsLogTrimmed`.
