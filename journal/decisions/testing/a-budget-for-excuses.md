# A budget for excuses, and runs with limits and slow listeners

2027-01-10 · current

**The problem.** A model that reviewed 0.6 saw that the checker forgives time that the cluster itself loses. A stall near a fault, or any stall on a disturbed machine, stopped the clock of a cleanup, and nobody saw for how long. And four bugs had passed the simulator and `chaos`, which set no limits, kept no slow log, had no listener that stayed behind, and ran no combined node.

## Excuses

Some faults claimed far more than they explain.

| Fault in the simulator | It excused | Now |
|---|---|---|
| One node cut off from the others | Every server and the store, throughout | That server alone. One node of a whole store, only as it goes and comes back. |
| A power loss of one node of a whole store | The store, throughout | Only as it goes and comes back. |
| A partition or a clog | Every host that it named | Only hosts between which it cuts a route that is used. |

What is still excused is printed in three parts: while a fault lasted, in recovery, and with no fault. The last two are the cluster's own, and past a budget they break `service`.

| Option | Outcome |
|---|---|
| No allowance for recovery | Not tried. An election is promised half a second and six syncs, and a restarted store takes longer. |
| Count every excused second | Not built. Four clients that have all vanished leave a gap too, so the budget would need to be as wide as the excuse. |
| **Count only while a write waits at a server that no fault touches** | In 600 fresh seeds, 7,024 s were excused during faults and 135 s in recovery. The most in one seed was 2.6 s, of the 18 s that its recoveries were allowed. |

The budget was first 6 s and half of those allowances, and is a quarter after these figures. Three real runs on a crowded machine used none of it. For a disturbed machine it is 15 s and 2% of the run, of which one such run used 0.5 s.

**Not done.** In `chaos` a cut of one store node still excuses the store throughout, as do faults that meet, and any fault of FoundationDB. With combined nodes any fault excuses every server. Those seconds are printed, but have no budget.

## Further runs

`simulate --with` and the options of `chaos` make other runs, so the old seeds are as they were. The gate has 24 such seeds. `chaos` has them only in `bin/nightly`, since the gate's real time is scarce.

The checker allows one thing more under limits: `OPERATIONTIMEOUT`, for a call with a delete or a close behind it.

| Fresh seeds | Failed | Cause |
|---|---|---|
| 600 plain | 0 | |
| 200 with pile-ups | 1 | A cleanup was 58 ms late, at syncs of 400 to 476 ms while the store grew. It met none of the faults above, and is open. |
| 100 with slow owners, 100 with Keeper's clients and readers, 40 moves | 0 | |
| 40 promotions | 1 | [Lost events](../../bugs/recovery/bug-a-move-after-a-cold-start-loses-shared-events.md), which the old checker would have seen too. |
| 500 with all four | 2 | The simulated operator removed two nodes at once, and then ignored the store's request for another. It now adds one after a minute. The other is the next row's. |
| 185 without combined nodes | 1 | A listener that reconnects, and stays behind, is not served until its replay ends. That is a [known issue](../../bugs/watches/bug-a-listener-that-was-behind-was-never-served.md), with a test. |
| 300 of the same | 0 | The listener now falls behind only once its connection has served it. Take that out when the issue is fixed. |

**The slow listener has yet to show what it can catch.** With the rule taken out that events must not have two turns in a row, 24 seeds still passed. That rule is only one part of the fix for the starved listener, and we did not run the release's servers under it.

**Tests.** `ServiceTest` has a spoiled record for each budget and for the time-out.
