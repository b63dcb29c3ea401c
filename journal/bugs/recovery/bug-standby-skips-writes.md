# A standby that was interrupted skipped acknowledged writes

2027-01-09 · current

A model, testing the standby on real processes, killed it while it caught up. 16 to 176 of 100,000 acknowledged nodes were missing after a promotion that said "Nothing was lost". A standby that merely lagged lost some with no kill, when `promote` took it over.
The same model crashed `standby` and `promote` with one multi that the primary had taken.

**Cause.** The stream has one entry for each transaction of the primary, under its first zxid. The standby cut its own transactions between two *requests*, and stored that zxid. The next reader began after it, and so skipped the rest of the entry.
One `long` was both a zxid and a place to read from, and only a comment told them apart. The tests had one synchronous writer, so no transaction of theirs had two requests.
A request was never split, though it costs a standby more than the primary: each new node also gets its counter's lead.

| Option | Verdict |
|---|---|
| Store the entry's first zxid too, read on from there, and drop what was applied. | The primary's cursor needs a second number, and a large multi still does not fit. |
| Cut only between entries. | Right, but an entry may not fit one transaction. |
| Spread a large entry, and fetch its rest from the primary after a failure. | A forced promotion would have half a multi, and no primary. |
| **Cut only between entries, and store a large one in the standby before any of it is applied.** | Chosen. |

**Fix.** `StreamPosition` is a type of its own, which cursors, trims, readers and the standby's state take. An entry that weighs over 1.8 MB is stored, and then applied in pieces. Whoever takes the lock finishes it first, even in a full store.
Meanwhile the stored phase is `LOADING`, so that a `promote` of 0.4 refuses it.

0.4 does not write the state's new second key, so a standby that it has touched is known. `standby` copies that again, which also clears [what else 0.4 left](bug-standby-fills-up-or-is-blocked.md). A forced promotion of one warns, and finds the owners of its ephemerals by a walk, so that a lock whose release was skipped still goes.

**Cost.** A large entry is written twice. A standby of 0.4 cannot be promoted while its new copy loads.

**Tests.** `StandbyBacklogTest`, and `StreamReadersTest`, which runs the simulator with `--readers`. The commands block, so each has a thread there that takes strict turns with the simulation's.
