# The audit log missed expiries

2027-01-09 · current

**Found by** a model, reading the guide's list of the log's gaps.

**How it showed.** If the store's answer to an expiry, a close or a reaping was lost, no server logged it.

**Cause.** Only the last attempt was logged, and that found nothing left to do.

**Fix.** `Doubts` keeps what each attempt of unknown outcome would have done. Whatever the last attempt did not do again is logged with `result=unknown`, since another server may have been the one to do it.

**Cost.** Such a line may have a twin that says `success`.

**Test.** `AuditTest.whatMayHaveHappenedWhileTheStoresAnswersWereLostIsToldToo`.

## What is left

A crash loses the last 50 ms of lines, though their writes were acknowledged. `AuditFileTest.aLineIsInTheFileBeforeAnyReplyCanFollowIt` is expected to fail.

**An unfinished attempt.** In [the patch](bug-the-audit-log-missed-expiries.patch), the replies to one turn's writes wait in their outboxes until the log's thread has written their lines, or for 50 ms. Nothing waits for a disk that hangs. Its test passes in virtual time.
It has not run on real processes, and its cost is not measured. A held frame also stops a session's next step, so it touches all serving of an audited server, and it came too late to be tested for that. It would cover a crash of the process, and not of the machine. A close's reply does not wait, nor do those held ahead of it.
