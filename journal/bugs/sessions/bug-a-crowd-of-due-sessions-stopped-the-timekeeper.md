# A crowd of nearly due sessions stopped the timekeeper

2027-01-08 · current

## Problem

A flood opened half a million sessions and dropped them, with timeouts that all ended at one moment. Locks that were due just after [went at T + 7 s](../../experiments/breaking-the-shared-receipt.md#locks-behind-abandoned-sessions), where 5 are promised.

We logged the queues at each tick. A slice of 29,000 was scanned in 20 to 100 ms, and a server looked into 200,000 sessions a second. Both servers had found every lock two seconds before it was due.
Then one timekeeper had no tick for 2.3 s. The other took over its slices, and had none for over 5 s. So the first took over all sixteen, and had to look into every session again.

`CleanupQueue` ordered sessions by the loop's clock, and judged them by the store clock, which moves only at a tick. A session that was due by the one and not by the other got a new place, a few milliseconds on.
With 200,000 of those, that took longer than those milliseconds. So each of the sixteen answers that came in one task did it all again, and no tick could come between them.

## Choice

A `DueQueue` goes by the store clock alone. A session gets a new place only when that clock has left a wait out of its age.
Sessions without nodes also move up only 16,384 at a time, since their line needs no more to keep its pace. To move 200,000 at once took 350 ms, and a server is taken over after 600.

| Six cores, one run each | Sessions | The last lock went at |
|---|---|---|
| Before | 462,000 | T + 7.4 s |
| Both changes | 440,100 | T + 1.7 s |

We did not run either change alone. Virtual time cannot show the fault, since work takes no time there. `DueQueueTest` counts the looks at a crowd.

## Wrong guesses

That the scan of a slice at one version was too slow, that the looks were, and that ending empty sessions slowed those. Each was argued from the code, and one log of the queues' lengths ruled out all three.

## What is left

If a server dies just as such a crowd is due, its heir must look into all of its share before it has found every lock. That went at 100,000 sessions a second while it was also ending them.
