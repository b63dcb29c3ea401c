# A planned move took a backup from before the servers ran again

2027-01-10 · current

**Found by** a model, testing the operator's tools.

**How it showed.** A move was taken back, the cluster served, and the move was begun again under another name. No node had changed, so the first file was accepted. An expired session was served again, and a live one and a ban were lost.

**Cause.** `OldStore` did not compare the store's activity with the backup's if any move had stopped it, since a repeated restore finds its own stop.

**Fix.** It compares unless the stop is this very backup's. A restore's stop has an id whose high bits come from the backup, so a second run knows it, even if a server was started on the stopped store in between. If the old store does not answer, the command now says what it cannot prove.

**Test.** `InterruptedRestoreTest.aBackupFromBeforeAServerRanIsRefusedThoughALaterMoveHasStoppedTheStore`.
