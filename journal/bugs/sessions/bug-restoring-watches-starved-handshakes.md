# Restoring watches starved the handshakes behind them

2027-01-10 · current

**Who found it.** A model, testing overload.

**How it showed.** A server with 5,000 idle sessions of 100 watches each was killed. The other welcomed a third of them, and about 2,000 expired.

**The cause.** Each welcome began its restore at once, and a loop took in only 32 new sockets in a turn, however long those restores made it.

**The fix.** Restores and replays take turns in a lane that yields to handshakes, and new sockets get as much of a turn as all else: see [the decision](../../decisions/capacity/the-order-of-a-loops-work.md).
A second model saw that eight large caches could fill that lane for seconds. Those with over a page of watches now have a share of their own.

**Tests.** `TakingTurnsTest.restoringWatchesHoldsUpNoHandshakeAndNoSmallSession` and `longRestoresHoldUpNoShortOne`; `SocketLineTest`.
