# A standby copied a busy primary for ever

2027-01-09 · current

A first copy of an overloaded primary [had not been seen to end](../../decisions/recovery/keeping-up.md#results). We repeated that on four cores, with 620,000 nodes, `bench fleet` offering 40,000 writes a second of which about 10,000 were taken, and a backlog of 60 MB.
The copy took 16 s and the load 15 s. Two seconds later the primary dropped the backlog, and the standby began again. That was so from 80 ms away, and on loopback.

**Cause.** The primary had to keep all the writes of the copying, and then all those of the loading. The first are never needed. Both grow with the tree, while the limit shrinks with it.

| Option | Verdict |
|---|---|
| Refuse the primary's writes, as for an archiver. | A standby must never delay its primary. |
| Load while copying, and revise what has changed. | The old tree would go before the new had arrived, and the names would pile up in the primary instead. |
| **Let go of what the base will have, and move the rest to the standby's disk.** | Chosen. |

**Fix.** `Siphon` moves the cursor along while the tree is copied. After that, once the backlog is half full, it reads the changes into a private file, which the standby applies before it follows the primary again. It stops at a fork, at a promotion, and at 16 backlogs.

**Cost.** Nothing is moved in a copy that needs under half the backlog. Otherwise a planned promotion is refused until the file has been applied, and a kill before then costs another copy.

**What is left.** A standby that applies fewer writes a second than its primary takes can never catch up. Nor does a copy end whose reads are slower than those writes. We did not run 3 million nodes.

**Test.** `StandbyBacklogTest.aFirstCopyOfABusyPrimaryEndsInSpiteOf`. The same run from 80 ms away, on busier cores, copied once: the tree was loaded after 78 s, and the file applied after 97 s. A planned promotion then compared all nodes, and found them equal.
