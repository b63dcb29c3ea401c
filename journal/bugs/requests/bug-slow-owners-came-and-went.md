# Slow owners came and went, and one that paused rarely stayed

2027-01-10 · current

Both are faults of [a slow owner's withdrawal](../../decisions/requests/a-slow-owner-withdraws.md), and were never released. Neither gave a wrong answer.

## On uneven machines

**Found** by a model, running the main job [on separate machines](../../measurements/where-the-time-goes-on-separate-machines.md#after-the-changes). Within a minute seven of 15 servers had withdrawn, and that stayed so.
In two runs of five or six minutes there were 58 and 41 withdrawals. Of those, 11 and 4 came within 2 s of the same server's return.

**Cause.** A server compared itself with the median of those that had not withdrawn. So each withdrawal lowered the limit for the next, until half were out. One of them then returned to make room for a far slower one, and took that room again half a second later.

**Fix.** The median is of all the others. A server does not take the last place while a far slower one needs it. The next run had 36 withdrawals, and none within 2 s of a return. Its hosts were worse, and half the servers were still out for much of it.

**Tests.** `OutlierDetectorTest.amongUnevenServersOnlyTheSlowestWithdrawAndFewComeAndGo` and `aServerThatMadeRoomForASlowerOneDoesNotTakeItAgain`.

## With rare pauses

**Found** by a model, testing owners on real processes. A server without clients that was stopped for 0.5 s in every 7, or 1 s in every 8, never withdrew. The others' write p99 went from 8 ms to between 78 and 257.

**Cause.** One stall is never enough, and each was forgotten after 6 s.

**Fix.** A loop's stall of 250 ms is enough by itself if it had another in the last 30 s. It still counts for only 6 s.

**Two fixes failed before that,** and a model that tested each on real processes found how.

| Commit | What it did | What went wrong |
|---|---|---|
| 598691b2 | A stall counted for 60 times its length, up to 30 s. | Two stalls of all servers made them look alike for 30 s. One that was still slow returned after its 8 s, and the others' p99 was 121 to 186 ms for up to 15 s. One that newly turned slow was hidden. |
| 1faf4df7 | Also, a server that only looked quick beside the others rested for 32 s. | Each server measured a shared stall up to 100 ms differently, and so forgot it up to 6 s apart. The last to forget looked slow, and three of four servers were out. |

An old stall is evidence about the next one, and not about the present.

**Tests.** `SlowOwnerTest.aServerThatPausesRarelyButLongWithdrawsAtItsSecondPauseAndReturnsOnceTheyEnd`, and the three of `OutlierDetectorTest` that use `ofOwnStalls`.
