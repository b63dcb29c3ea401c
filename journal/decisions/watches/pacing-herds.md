# Pacing herds on a crowded loop

2027-01-10 · current, but the line now [moves by 12 watchers](../requests/keeping-to-the-dealt-cores.md)

## Problem

In the main job a few directories have thousands of watchers, so each loop has some 200. A loop [told them 64 at a time](herd.md), but went straight on to the next 64. All loops did that at the same moment, and all the clients then listed the directory again.
On a quiet host at 100,000 writes a second, the fifth of the ticks with the most events had 44% of the slowest writes. A prototype that told 12 watchers a millisecond took the p99 at 115,000 from 63 ms to 38, in one stage each.

## Options

| Option | Verdict |
|---|---|
| The prototype: one line for all events, at 12 a millisecond or more | The waiter for a lock stands behind the herd, for 18 ms at 200 watchers. On an idle machine `bench herd` would take 67 ms longer, by arithmetic. |
| Smaller portions, with no pause | The burst is of the whole machine's processors, the clients' included. Only time spreads that. Not built. |
| **A second line for the shared feed's events, which is paced only on a crowded loop** | Chosen. |

A loop counts as crowded if it lets work gather for a millisecond or more, which takes some 2,000 requests a second from clients that had been quiet. It is asked as a change arrives, so a herd's own reads do not slow it down.
The line moves by 24 watchers every 2 ms, or by a twentieth of its greatest length, so no event waits in it for much over 40 ms. The first 24 go at once. The reads that set the watches again are not held back, since they are spread as their events are.

## The promises

The pace only decides when an idle session is woken. A change is queued for all its watchers as the feed brings it, as before, and a reply or a ping's answer still leaves only after the events before it. A session that asks before its turn gets its event then.

## What it does

`PacedHerdTest` has these, in virtual time.

| Watchers on one loop | From the first event to the last |
|---|---|
| 400, on a quiet loop | under 5 ms |
| 400, on a crowded one | 28 to 40 ms |
| 2,000, on a crowded one | 28 to 45 ms |

**This form has not been timed on real processes.** It saves no work, and the machine at hand was too crowded to show a tenth of a p99.
