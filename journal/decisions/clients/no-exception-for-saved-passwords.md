# A saved password gets no exception

2027-01-08 · current

## Problem

Writes behind a suspect handshake [wait for a ping](../../bugs/sessions/bug-old-write-lands-after-a-reconnect.md). We had [exempted a handshake with no zxid](../../bugs/clients/bug-a-saved-password-could-not-write.md) whose first xid was no lower than one that the session's state remembered.
But xids order only the connections of one process. If one process gave up on a write, and another took the session over, the old write still happened and undid the newer one. Its test was expected to fail.

## Options

| option | fault |
|---|---|
| Keep the exception. | A wrong answer, however rare. It also takes four bytes in each state, a flag, and a commit before the first reply. |
| Exempt only xids like C's, since that library sends nothing before it is answered. | A guess, which lets an old write land if it is wrong. |
| **No exception.** | Chosen, as for [a fixed password](../../bugs/clients/bug-a-fixed-password-held-up-writes.md): a write that waits is better than one that undoes a newer one. |

## Choice

A handshake is suspect if it has neither the last connection's password nor a zxid from its time, and nothing else counts. States that 0.3 stored with an xid are still read. It takes one without for a session whose xid is unknown, so the two can run side by side.

## What it costs

A process that resumes with an outdated password waits up to T/3 for its first write. The C client cannot ping meanwhile, so that write gets `CONNECTIONLOSS`, and the next connection is not suspect. A hand-written client that never pings, shows no zxid and never takes a new password cannot write.
An application avoids all of that by saving the password after each connection.

**Tests.** `SavedPasswordTest.aWriteThatAnEarlierProcessGaveUpDoesNotHappenEither` now passes. `StoredBytesTest` reads the old states.
