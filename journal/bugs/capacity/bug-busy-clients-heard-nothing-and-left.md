# In an overload, busy clients heard nothing and left

2027-01-10 · current

**Who found it.** A model, testing overload.

**How it showed.** At three times the peak and T = 10 s, 500 clients a second left their connections, the rate fell to a tenth, and hundreds of sessions were lost.

**The cause.** A busy Java client never pings, and a round of all sessions' batches took longer than it waits for a frame.

**The fix.** A waiting batch has a deadline, past which it goes ahead with four calls: see [the decision](../../decisions/capacity/the-order-of-a-loops-work.md).

**Test.** `TakingTurnsTest.everyBusyClientHearsSomethingInTime`.
