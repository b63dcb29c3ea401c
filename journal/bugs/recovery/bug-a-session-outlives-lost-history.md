# A session outlived the history that its client had seen

2027-01-09 · replaced in part by [On a lone node's old disk, a client kept a session](bug-a-lone-nodes-old-disk-kept-sessions.md)

**Found by** models, reading the guides' limits and testing the export.

**How it showed.** After a restore, a client that had heard of lost writes only by an event kept its session. And after an export, an evicted session resumed on ZooKeeper, with its lock.

**The causes.** A restore judged a client by its last zxid, which no event moves. [We had held that to be beyond mending](../watches/bug-a-load-brings-no-persistent-watches.md), having only asked how to tell such clients apart. An eviction only replaces the password, and ZooKeeper derives the old one from the id.

**The fix.** After a loss no session resumes. A restore gives each a password that nobody is told, as a promotion does. `force-rejoin` cannot rewrite them all at once, and sets a marker with the last epoch that is void.
Such a password is recognisable. An export leaves its session out, and waits for its timeout.

To end only sessions with watches would spare a few, but one that had expired in the lost history could then come back to its lock. Our first export refused while there was such a session, which left the operator to start the servers again.

**The cost.** A restore without `--planned-move` ends the sessions of clients that had lost nothing. An export soon after an eviction takes up to a timeout longer.

**What a model found in this fix.** A backup did not heed that marker, so a planned move revived the sessions: it now gives them such a password. A store whose servers had drained has no tick to date it, so two set-backs gave the same names: it now goes by the newest node, and by the notes.
And in the format of 0.4 a set-back skipped no names: it now raises the counters. A server that was only paused served on: the format is now marked anew, which ends it. A load also clears the markers that a loss has left.

## Still open

A store that `fdbrestore` or an old disk has set back by less than [a lease](../../decisions/sessions/a-lease-in-versions.md). Its keys are those of a store whose servers all died at that moment, and a client that only read afterwards sends the same handshake as one that took a lock and then read.
To tell them apart takes a commit before every reply, or the end of all sessions whenever all servers restart. We considered recording each gap in the servers' ticks: that narrows the window to a tick, but expires live sessions if a server starts during a recovery of FoundationDB.
So the operator, who knows, says it with `reopen --set-back`.

**Tests.** `BackupAndRestoreTest.noOldSessionResumesAndNoLockIsGivenWhileALostOneMayBeTrusted`, `ExportedSessionsTest.norIsOneThatWasEvicted`, `AncestryTest`. `SetBackStoreTest` has the open case.
