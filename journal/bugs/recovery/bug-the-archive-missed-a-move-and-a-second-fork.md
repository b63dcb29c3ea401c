# The archive missed the changes after a move, and a second fork

2027-01-09 · current

**Found by** a model that tried to break [the last fix](bug-a-fork-discarded-the-archives-backlog.md) on real processes.

## After a move or a promotion

**How it showed.** After a planned move a client deleted a node, and then the archiver was started on the new cluster. `history` had no deletion, so nobody could say who had made it, or undo it.

**Cause.** A store records changes only while it has a reader's cursor, and a load turns the stream off.

| Option | Verdict |
|---|---|
| Tell operators to start the archiver first. | It cannot start until the load or the promotion has ended, and servers that wait for that serve at once. |
| Every load starts a stream. | A cluster that never had an archive would pay for one, and get its alert. |
| Carry the cursor as it is. | A full backlog refuses writes. Whoever forgot the archiver in a disaster would get a second outage. |
| **Carry it as *unclaimed*, and drop that as a standby's is dropped.** | Chosen. The first archiver that comes claims it, and from then on nothing is dropped. |

**Fix.** `ArchiverHandover` makes the cursor, and the transaction that opens the store starts the stream with it. For a move it travels at the end of the backup's note, where 0.5 passes over it. A standby notes its primary's limit at each step, so a forced promotion knows it too.

A stream's name says that an earlier base leads up to its changes. After a move that is true only if the archive has the old store's last change. So the cursor keeps its name, and its position is the old one only if no entry lay after that. An archive that has reached the position can show every moment after the move, and undo a deletion there. Any other renames the stream, and shows trees from its next base on. A promotion raises counters outside the stream, so it always gets a new name.

**A wrong first draft.** It carried the old position whenever nothing lay after it. But the cursor of an idle store that was not stopped goes on past the backup's zxid, and the new store's first changes would have been trimmed unread. Reading found that, and the position is now capped.

**Not chosen.** A move loses nothing, so the archive could go on without a gap. Each base names its branch, though, and a store that was filled from a base before the move would get the wrong parent.

**Cost.** The new cluster's writes pay for the stream from the first, and SignalboxArchiveBehind fires there until an archiver comes or `archive --off` is run. It needs the format of 0.6. A restore after a loss gets no cursor, since it may be a rehearsal.

## A second fork

**How it showed.** While its archiver was away, a lone node was moved by copy, and later put back on an old copy. `history` exited with 0 across the writes that the second had lost.

**Cause.** The run after the oldest fork was named after the store's *present* branch, so no later fork was ever seen. A new directory that took a backlog over had the same fault, which the test that found it did not show.

**Fix.** A run is named after the branch of its own first change. The next step then finds the next fork as it would any other, so there is no loop to get right, and a kill between two forks changes nothing. A run between two forks has no base, and takes its note from the next run's.

**Tests.** `ForkedReadersTest`, from `theArchiveGetsTheChangesBetweenAMoveAndItsArchiversStart` on. On real processes, a deletion right after a move and one after a forced promotion reached the archive. After a planned promotion with no archiver, 6 MB of creates passed a limit of 1 MB, and none was refused.
