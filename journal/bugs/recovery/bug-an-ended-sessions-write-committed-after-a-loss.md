# A write of a session that a loss had ended committed afterwards

2027-01-09 · current

**Found by** a model, when a change of timing made `LossTest` fail.

**How it showed.** Writes that had waited in a server through a `force-rejoin` committed after the settlement, 20 of 20, though their sessions had ended. They were never answered.

**Cause.** A loss ends all sessions by one marker, which only handshakes and connections heeded. A write checked its session's own row, and could be decided before its connection was closed.

**Fix.** `BatchExecution` heeds the marker too. Our first try broke the invariant that a live session's settled batch has a receipt, since the marker can be newer than the batch's version. `ReceiptRecovery` now looks for it afresh.
To rewrite each session's row would not fit the settlement's one transaction.

**Cost.** One comparison for each batch.

**Test.** `LossTest.noWriteOfAnOldSessionCommitsAfterIt`.
