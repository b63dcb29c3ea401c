# A copy leads its original

2027-01-10 · current

**The problem.** Since [every cold start jumps to the ceiling](every-cold-start-may-be-a-rollback.md), a lost region that got its power back overtook its promoted standby at once. That had started at the ceiling of an earlier hour, and rises more slowly. So the stale cluster's fencing tokens were the higher. The same held beside a restored cluster. 0.5 made no such jump.

## Not everything can be had

We want three things, and they form a circle.

1. A cold start lies above a force that its lost history had.
2. A force lies above a copy of which it knows nothing.
3. A copy lies above a cold start of its original.

0.5 lacked the first, and the rule for cold starts lacked the third. We gave up the second. An old primary that needs a force is as stale as one that does not, and whoever wants to return to it can back it up and restore that.

## The arithmetic

The ceiling rises by 2^50 a day. The built-in store gives out 2^33 zxids in 1.25 s, which is 0.53 of that. A jump by age goes at 0.67.

| Option | Verdict |
|---|---|
| A cold start jumps only by age. | It gives up the first. The copy's lead is what the original had fallen behind its ceiling, which is nothing after a restore or on 1 January. |
| Each promotion begins an era, a year above the last. | A restore of a backup from two eras ago would fall below what has been served, and eleven disasters would use all zxids up. |
| Only a promotion leads. | A later restore of an older backup, which finds no note, would fall below it. |
| **Every restore and forced promotion starts at the ceiling of 183 days ahead.** | Chosen, and the only one built. They still share one rising function of the time, so they stay in order. The lead is spent once, however many there are. |

The ceiling gains 0.47 days on the copy each day, so it takes 387 days to catch up. The price is half a year of the 11.2 in which jumps fit below 2^62, and of the 8.4 in which a restore needs no `--above`.
A planned promotion takes no lead, since its primary is stopped for good. That leaves the whole lead for a disaster. An `fdbrestore` takes it, since FoundationDB has no cold starts that would have to clear it.

Nothing stored changes its form. A server of 0.5 that finds such a tree gives it an earlier year, as after an `--above`.

**A wrong guess.** A tree that an operator has lifted above even the lead takes an earlier year. We first took the latest year whose lead covers it, which saves zxids. But its own ceiling then lay below it, so a force jumped only by age, and `LossTest` failed. It takes the year whose ceiling covers it, as before.

## What stays

- A cluster that began with a lead is above its ceiling for a year, so its own cold starts and forces jump by age. If it is lost in turn after a time A, its successor leads by 0.47 A. It overtakes that if it comes back after 3.4 A. No rule can do much better, since a restore must bound all eras of which it knows nothing.
- Each force in that year adds 10 s for clocks that differ. A rollback to before it clears those only after 10 s of downtime, or 48 s of serving.

On real processes, three store nodes that were started again after a forced promotion gave the token 0x249f88dd600000, and their successor 0x3009f7c00040000.

**Tests.** `PromotionAndLossTest` starts an old primary after twenty minutes and after half a year. `RecoveryTest` still restores in random orders.
