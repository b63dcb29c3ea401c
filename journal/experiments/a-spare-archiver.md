# A spare archiver that takes the backlog over

2027-01-10 · current

**The problem.** [A dead archiver stops writes](../bugs/recovery/bug-a-dead-archiver-lost-history.md) once its backlog is full, which took two minutes at 92,000 writes a second. A fix must drop no history.

**No fix removes the limit.** While nothing reads, the changes have to be kept, and any room is finite. So a fix can only give more room, or another reader.

**The attempt.** In [the patch](a-spare-archiver.patch), an archiver with an empty directory adopts a backlog that is three quarters full, as it adopts one after a promotion. In its test, with a limit of 2 MB, all of 57 sets of 100 kB were taken, and the spare had every change.

**Why it failed.** A node that was deleted while the first archiver was dead could not be put back: `the archive's first base is of` a later moment. The first directory has the base and not those changes, and the second has the changes and no base. Had the writes been refused until the first archiver returned, the undo would have worked. So it trades history for availability, and would do so by itself for an archiver that starts before its disk is mounted. To mend it, commands would have to read two archives as one.

| Other option | Verdict |
|---|---|
| Servers spill the backlog to their disks. | Not built. They keep nothing, so a lost server would take history with it. |
| Store nodes keep the stream on disk and not in memory. | Not built. It is the real way to hours in place of minutes, and needs a new format of their checkpoints and their copies. It does nothing for FoundationDB. |
| A second archiver on the same, shared directory. | The directory's lock lets one in at a time, so a service manager that keeps restarting the second already gives that. We did not try it on a network file system. |

`ArchiveBacklogTest.setsGoOnPastTheLimit` is expected to fail.
