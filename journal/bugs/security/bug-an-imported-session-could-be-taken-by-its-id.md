# An imported session could be taken by its id

2027-01-09 · current

**Found by** a model, listing the guides' limits. The security policy had called it no vulnerability.

**How it showed.** Whoever read an imported session's ephemeral had its id, could work out its password, and could close it and free its locks.

**Cause.** ZooKeeper derives a password from the id. We kept it for the session's whole life, since nothing told an imported session from one that was made exportable.

**Fix.** An exportable session now always has two passwords stored. One that has only ZooKeeper's gets a random secret at its next resumption. The answer may be lost, so the old password stays good until the client shows the new one, pings, or has stayed for its timeout.

To wait only for the new password would leave a session open until its next reconnect, which may never come. To take any request for proof would expire a Java client on Netty, which sends before it is answered.

**Cost.** One commit for each imported session. Such a session goes back to ZooKeeper only with `session.exportable`, like any other. An application that has saved ZooKeeper's password must save the new one.

**What is left.** Until its client has come, nothing tells it from a thief: both know the same.

**Tests.** `StrangersTest.anImportedSessionThatHasResumedCannotBeTakenByItsId` and the two after it. `MigrationTest` has the way back.
