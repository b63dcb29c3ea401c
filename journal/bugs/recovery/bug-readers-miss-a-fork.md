# The standby and the archive did not notice a fork of history

2027-01-09 · current

Models, testing the archive and the operator's tools, found three forms. After `force-rejoin` both held writes that the primary had given up, and lacked later ones. After a planned move, `promote` stopped the old store and said "Nothing was lost", with 0 of 100 jobs.
And an archive said "Nobody held" of a lock that the new cluster had granted.

**Cause.** Their only test was whether the store's version was lower than their own *now*, which lapses as zxids rise. Those of an idle store rise too, so the archive of an old store covered zxids that the new one gave out.

**Fix.** The standby's source and each run of an archive name their branch, and `StreamState.partsAfter` says at every look where the store's history has left that. An undo asks it too.

| The reader has | What it does |
|---|---|
| A change after the fork | It stops for good, since it may have the only copy. We rejected copying again by itself for that reason. |
| None | The standby copies again. The archiver ends its run at the fork, and begins another. |
| A store that was stopped for a move | The standby exits, and `promote` refuses. The archive ends with the last change. |

An old disk begins no branch, but it sets the reader's cursor back. The standby stores where it has seen that. The archiver has no room for it in its files, so at its start it compares the store's backlog with its own changes since the cursor.
Neither notices a disk that is only a fraction of a second old, though a planned promotion does.

**Cost.** After a `force-rejoin` that lost nothing, the archive has a gap until its new base. After one that lost something, neither reader runs until an operator acts. 0.4 passes over the manifest's new word.

**Test.** `ForkedReadersTest`.
