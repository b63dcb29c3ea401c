# Each kind of loss had its own margin of names

2027-01-09 · replaced in part by [A margin took names past an int](bug-a-margin-took-names-past-an-int.md)

**Found by** models that tried to break [the earlier fixes](bug-names-repeated-after-a-second-restore.md), partly by reading.

| How it showed | Cause |
|---|---|
| A restore after `force-rejoin` gave lower names. | The force skipped an hour's worth more than a restore does, since it could not date what it had kept. |
| A second force from one disk repeated names. | Servers that drain leave no tick, so the age was taken for zero. |
| A force in the format of 0.4 skipped none. | That has no offsets, and only `reopen --set-back` raised counters. |
| A forced promotion repeated names after a storm of over 4.6 million. | The margin allowed for 1,000 a second. |
| A set-back to before the first backup, and then a restore, went back. | The first backup named the tree, so their notes had different names. |

**The rule.** Every loss skips `Margin.over` the time since the state that it keeps. That is a million, 150,000 a second up to 60 million, and 1,000 a second. A later loss that goes back at least as far covers a longer time, and so clears the first with no note.
For that, each state must have a date and a name. Servers write the date with their ticks, and name a tree that has none (`Registrar`). A force and a set-back now share one `Settlement`, which raises counters in the format of 0.4. A counter's pzxid tells that it has been raised. At first two servers raised each twice, since additions do not conflict.

| Other option | Verdict |
|---|---|
| Enforce the margin: hold a create back once its parent has outrun it. | A storm of 31,000 a second would fall to 1,000 on a healthy cluster. To tie it to the standby's cursor lets a dead standby slow its primary, and does nothing for a backup. |
| The top rate for all of the lost time. | That passes 2^31 in four hours. |
| Only take the force's extra hour away. | That would repeat names after 33 s of a storm, to mend a rarer fault. |

**Cost.** A force that loses under 24 s now skips less than the 4.6 million of its extra hour, down to a million. `AncestryTest` had pinned the former. A loss of over 400 s takes 60 million more names, of 2,147 million. A force in the format of 0.4 rewrites every node before anybody is served, and changes its pzxid. So a forced promotion in that format rewrites them after 24 s, not an hour. At first the date had a commit of its own, which upset four tests of other things.

## Found by models that tested the real processes

| How it showed | Cause | Fix |
|---|---|---|
| A container's first names came again after a forced promotion. | An unused container gets no lead, and the offset was only for later parents. | Every parent gets an offset. |
| A planned promotion set names back by 83 million, if the standby's nodes ran 0.4. | The primary's offsets were passed on as a marker, which 0.4 ignores. | They go into the counters. |
| A third force, from the first one's disk, gave lower zxids than the second. | The second allowed for FoundationDB's recoveries, and so lay above the ceiling. | A force allows 10 s for clocks, and none for recoveries. Our first fix chose between the two rules, and a model showed that a later loss could then begin lower. |
| After a force, a lock was granted 17 s into its holder's 40. | Only timeouts above the default were noted, and the settling server had a shorter one. | Each server notes its own. |
| Two starts on one old disk gave the same names. This came from our fix. | A server that outlived the loss got one more tick in, with a date of the lost history. | A date names its version, and 16 are kept. |
| A restore asked for `--above` after the first server had run with the year 2000. So did this. | That clock fixed the tree's ceiling. | It counts as no earlier than Signalbox. |
| `reopen --set-back` left zxids lower after FoundationDB's files had been put back. | It took that store's version to rise always. | It raises them there too, unless others use that FoundationDB. |

## What no rule can mend

**An older state, and then a newer one.** Let copies A and B be of the times a < b. A is served at time t, and skips M(t − a). Then B is, at u > t, and shares nothing with that run. It has the same inputs as if A had never been served, so it must always skip more than M(t − a), less what was given out between a and b, which may be nothing.
A may be any earlier copy. So even a copy that is a second old must skip M(the tree's age). With a slope of r names a second, the 2^31 that recipes can parse last 2^31 / r seconds: 25 days at 1,000, and eight years at 8. At 8, two restores of one file a minute apart are 480 names apart. Enforcing such a rate would limit every queue to it.
To refuse without a note would refuse the first restore on a new machine, which is the common disaster. So the default goes on, and notes link the runs that share a directory, an account or a machine.

**Two losses without a note, and then a restore from before both.** M(x + y) ≥ M(x) + M(y) would make M at least linear at its first slope, which is the top rate. So the second such loss is cleared only if the backup is older by 1 s for each 1,000 names that it skipped, or a `backup` has noted it.

**A storm of over 60 million names,** that a standby has not seen begin. One of 31,000 a second uses up all names in 19 hours, so some length must be left out.

**Not tried.** A force or a promotion adds one offset to all parents, and so can take one that is within the margin of 2^31 across it. Only a restore looks at each counter.

**Tests.** `LostNumbersTest`, `PromotionAndLossTest.aStormThatBeganAfterTheLinkWasCutIsCleared`. `RecoveryTest.aRestoreClearsOneWithWhichItSharesNothing` is expected to fail, as are two cases of `LostNumbersTest`.
