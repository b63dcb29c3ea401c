# A backup that writes outrun

2027-01-10 · current

**The problem.** [A backup](../decisions/recovery/backup.md) reads changed nodes again, in rounds, until a round fits in a version's 5 s. The bases of archives and standbys are copied so too. In `BackupTest.oneEndsThoughWritesOutrunItsReads`, which is expected to fail, it reads 1 MB a second while a client rewrites 6 MB at about 1.4. It gave up after 20 rounds, at 131 s of virtual time.

**No reader of names can end.** If distinct nodes change at a rate w, and it reads at r, a round of n nodes leaves n w / r to the next, or all the busy ones. With w above r that never shrinks. More threads raise r, but not that of a narrow link or a small FoundationDB. So a fix must slow the writers, or get old values from somewhere.

**The attempt: slow the writers.** From its fifth round, [the patch](a-backup-that-writes-outrun.patch) aborts the writes under way again and again, through the key on which they all depend. That needs nothing new of the servers.

| Brake | The backup | The slowest 15 writes |
|---|---|---|
| None | Gave up at round 20. | 30 ms |
| One abort after another, each after a read | The same. | 29 ms |
| Four at a time, with no read | Was given up for dead in round 7. | 26 ms |

The brake hardly slowed the writers, as far as we can tell because its calls wait behind the backup's own reads. Its renewals depend on the same key, and so starved. A link of its own would cure both, but a brake that worked would hold up locks for as long as a round takes, for the sake of a backup. We stopped there.

| Other option | Verdict |
|---|---|
| Copy once, and replay the change stream through a fixed zxid. | Not built. It is the one that always ends. A backup would be a third reader of a stream that has two cursors, and 0.6 would trim what it needs. Sessions are not in the stream. Both are new formats. |
| The same for a standby, which has a cursor. | Not built. Its changes are differences, so each would have to be matched with the version at which its node was read. It gains only where the standby can apply writes faster than it can read the primary's nodes. |
| Load a standby's new tree beside its old one, so that it can always be promoted. | Not built. A store's keys have room for one tree, and it would need twice the memory. The old tree already stays until the new one is on the standby's disk. |
