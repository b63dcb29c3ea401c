# A second restore revived a session whose lock the first had lost

2027-01-05 · current

A restored tree was moved on by backup and restore before a client came back. That client had taken a lock after the first backup, and got its session back without it.

**Cause.** A loaded session's client was compared only with the zxid of the last load.

**Fix.** A session whose client has not come since it was loaded takes that load's zxid along. A backup has it in a new kind of item. The store has it in the session's first heartbeat, whose `received` was the load's zxid already.

**Cost.** The new item is written only once the format of 0.3 is in use, and 0.2 cannot read a backup that has one.

ZooKeeper has no place for that zxid, and an export at first only warned. Now the end of a load records whether it was a restore, and so does such a session's item. An export refuses while there is one whose password
ZooKeeper would accept, and `--force` leaves them out. To refuse every loaded session would have stopped an import from being taken straight back.

**Tests.** `MigrationTest.aClientThatHasSeenWhatARestoreLostIsRefusedHoweverOftenTheTreeIsMovedOn` and `aSessionIsKnownToBeRestoredUntilItsClientComes`; `ExportedSessionsTest`.

**Attempts to break it.** A handshake that only counts as a heartbeat keeps the limit, by reading.
