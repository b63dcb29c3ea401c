# A force left no note for later restores

2027-01-10 · current

**Found by** a model, going through the known ways in which names repeat.

**How it showed.** By arithmetic, in `LostNumbersTest.aRestoreClearsTwoForcesOfWhichItKnowsNothing`. Two forces that each lose seven minutes skip more names than the restore of a backup from before both.

**Cause.** Servers settle a force, and they have no notes. Only the next `backup` told later restores of it.

**Fix.** `force-rejoin` waits up to 10 s for the store to serve its new branch, and leaves the note that a backup would. Otherwise it asks for a backup. On three store nodes, of which one was given up, the command took 7 s on a busy machine, and its note had the 5,530,000 names that the force had skipped.

**Cost.** The command ends later. The force itself takes effect as soon as before.

**What stays.** A restore that finds no note has the same inputs whether or not there were earlier losses, so [no rule can mend that](bug-each-loss-had-its-own-margin.md#what-no-rule-can-mend). To ask for the operator's word then would stop the first restore on every new machine, and the operator knows no better. A force still reads no notes: the servers that settle it race the command, and to make them wait for it would keep a cluster down whose operator's command was cut off.

**Test.** `ForceNoteTest`.
