# A rack goes at an even pace

2027-01-08 · current

## Problem

While [a rack expired](rack-loss.md), other clients' writes had a p99 of about 200 ms, and the goal is 50. A server had at least 24 terminations under way, and so worked flat out. It also started more as commits got slower, even when its own load had slowed them.

## Options

| option | why, or why not |
|---|---|
| Leave the order and the pace to the `Scheduler` | It bounds memory, and gives work on locks all the room that there is. Nor can a slice's sessions be taken back from it in one step. |
| Only lower the 24 | What is left at the deadline then goes in one burst, and any bad 50 ms decide the p99 of five seconds. |
| Go by the time that a commit took before the crowd | A disk that turns slow just then would cost the whole deadline. |
| **Begin them at the even rate that meets the deadline** | The load does not depend on its own effect. |

## Choice

`CleanupQueue` has two terminations under way, or up to 24 on a slower store. It begins more only when it is behind a straight line, which ends 1.25 s after the first was due, less three commits. With commits of half a second all still begin at once.
The deadline cannot be later, since a heartbeat may have been 2 s late.

Its queues are now one for each kind of session, and no longer one for each kind and slice. Hosts and directories take turns as before.

In virtual time, of 2,000 sessions that died together, the most that ended in a tenth of a second fell from 521 to 163 (`ExpiryPaceTest`).

**On real processes we have not shown a gain, nor met the goal.** These are successive racks of 600 sessions on one cluster, with one server, on six cores of a crowded machine. Those cores were the limit in every run. The chosen values lie between the last two rows' in concurrency, and were not timed.

| under way; deadline | bystanders' write p99, ms | all gone at T + |
|---|---|---|
| 24; 1 s, as before | 274, 167, 100, 71 | 2.6 to 3.6 s |
| Four, or 200 for each second of a commit; 1.5 s | 467, 131, 133, 108 | 2.7 to 3.6 s |
| One, or 50; 1.5 s | 228, 293, 47, 60, 148 | 2.8 to 3.4 s |

A whole rack is 60,000 deletes and 660,000 events in that time. So what is left to gain is in the cost of those, and not in their pace.

**The cost.** A store that could end a rack in a few tenths of a second now takes up to 1.25 s.

## What failed

- A fifth of a rack on six cores, with a fresh cluster, showed nothing. The p99 was 477 ms with 24 at once and a deadline of 1 s, 565 with four and 1.5 s, and 410 with two and 2.5 s, in one run each under a profiler.
  In the last the compiler took 62% of the server's CPU: a first expiry and a first event run through code that has not been compiled for them.
- We first sized a slow store's rounds by all the sessions in the queue. Once that [looked further ahead](fewer-scans-of-the-heartbeats.md), a steady trickle passed for a crowd and was decided early.
  Such a termination does not see a parent's hold, and a write to the parent waited 3 s in place of 1.8 (`ParentWriteTest`). Only sessions that are past their timeout count now.
