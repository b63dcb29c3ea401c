# One cutover for restores, moves, imports and promotions

2027-01-10 · current

**The problem.** Four pieces of code decided how a copy starts to serve, each in an order of its own. A restore's lay in the command, so no test in virtual time reached it. The copies had drifted: [only one of two stopped an age at zero](../../bugs/recovery/bug-a-slow-clock-made-the-margin-negative.md), and [only one of two made a cold start's jump](../../bugs/migration/bug-a-move-forgot-a-cold-start.md).

## The design

`Cutover` has the order, where a run goes on, when it tries again, and what becomes of the sessions. It does no I/O. A `Source` prepares, fences and verifies, and a `Destination` jumps, starts sessions and opens. One `Plan` and one `Opening` serve them all. The command keeps its options, its files of notes and the search for the old store.

| Option | Verdict |
|---|---|
| Store each phase under a new key. | It needs a new format, and saves little: every step after the fence takes seconds, and a jump must be worked out anew by the time of the run that opens. |
| Let an interrupted load go on where it was. | It would have to prove that its file is the same. Beginning afresh needs no proof. |
| Load a backup as it is, and then promote that like a standby. | There would be one destination. But it reads the tree a second time, and spares only six counters near 2^31, where a restore now spares each. |
| **Use the marks that the stores have.** | Chosen, and the only one built. They are the import lock, the standby's phase and the source's stop. |

One thing has changed. A restore now leaves its note just before it opens, as a promotion did, so an interrupted one raises no later margin.

## A wrong guess: it is not shorter

The review expected 800 lines less. The tools, the importer, their commands and `recovery` went from 18,892 lines to about 19,500. The machine, its runner and its two interfaces are 300 of those, and imports are 130. The commands' package lost 500.

The estimate rested on deleting rules, and we found none that can go in this release.

| Rule | Why it stays |
|---|---|
| A standby keeps its counters 4.6 million ahead. | The `promote` of 0.5 counts on that, and may run until the upgrade is confirmed. A standby without it needs a mark and both paths, for a release. The lead itself is only some 25 lines. |
| A restore and a promotion rewrite some counters. | Offsets are a marker that every server holds, with 16 steps. They cannot spare each parent near 2^31, or follow 1,024 fast ones. An export needs the rewriting anyway. |
| A backup has a change log of its own. | Servers of 0.5 write no sessions to the stream, and 0.6 must back their clusters up. So one stream for both would add a path now, and remove one only in 0.7. |

**Tests.** `CutoverTest` takes the machine through every pair of interruptions. `InterruptedRestoreTest` kills a restore and a move at each call to a store. The simulator's moves and imports now run this code too.

We then ran 37 scripts of earlier bugs in restores, moves, imports and promotions on real processes, three of them on FoundationDB. 34 passed, and one no longer tests anything. One needs release 0.3, which we did not have. One exports beside a running server, and is refused as by 0.5.
