# A full backlog closed a crowd's connections

2027-01-10 · current

**Who found it.** A model, testing overload.

**How it showed.** With a heap of 400 MB, waiting calls filled their quarter. The servers closed 400 connections a second, and the rate fell from 17,000 to under 1,800.

**The cause.** To close the worst holder was the only bound. In a crowd that frees little, and the reconnect costs more than the calls would have.

**The fix.** A crowd's newest calls get `OPERATIONTIMEOUT` in their turn, and only their xids are kept: see [the decision](../../decisions/capacity/the-order-of-a-loops-work.md). `signalbox_requests_refused_total` counts them.

**What failed.** At first it did not matter what had filled the memory. `GreedyClientsTest` then showed honest pipelines being refused beside a flood of unfinished frames. Calls must now be most of it.

**Tests.** `AccountTest.callsAreRefusedOnlyIfCallsHaveFilledThePool`, and `TakingTurnsTest.aCrowdThatFillsTheRoomForCallsHasItsNewestRefusedInTheirTurn`.
