# Backups in S3 stalled, passed over settings, and left files

2027-01-10 · current

**Found by** two models, testing the operator's tools with MinIO. The note's fault was found by reading, and then shown with a relay that answered 503.

| How it showed | Cause | Fix |
|---|---|---|
| An upload whose HTTPS connection stalled hung for good. | The attempt's timeout closes the socket, which waits for the lock that the blocked write holds. | Uploads run on a virtual thread, where the timeout's interrupt ends the write. A socket factory of our own would have replaced the client's handling of proxies. |
| A restore succeeded though S3 failed at its note, so names could repeat. | Any failure there was only a warning. | A failure that may pass ends the command, and so does a note that is listed but cannot be read. A bucket that denies writes still only gets a warning, since that must not stand in the way of a recovery. |
| `AWS_CA_BUNDLE`, `AWS_DEFAULT_PROFILE` and a profile's region were passed over. | The client does not know the first two, and our default hid the third. | Each setting comes from its variables, then the profile, then the default. |
| Each killed backup left a partial file. | Only an orderly exit deleted it. | `Drafts` keeps a locked file beside each draft, and a later command deletes those that nobody holds. The lock is on a file of its own, since any close of the draft would release it. Dumps, exports and S3's work directory use it too. |

**Tests.** `S3BackupTest.aRestoreStopsIfS3FailsAtItsNoteAndCanBeRunAgain` and `aProfileGivesTheKeysAndTheRegion`, and `DraftsTest`. The stall takes two minutes to show, so it was checked on real processes and has no test in the build.
