# No client could connect while the disks were slow

2027-01-05 · current

**How it showed.** With syncs of 250 ms, an idle cluster answered almost no handshake. The store went on committing, so sessions aged, and a live client that
lost its connection lost its locks.

**Cause.** A replica answers a read of the latest data only once the last change that it has *received* for that key group is committed. It waits 100 ms for that, and then
sends the client elsewhere. The client asked for the latest data again, and so waited for a newer change. Once a commit took over 100 ms, no group that is written all
the time could be read. Every handshake reads one, the servers' ticks.

**Fix.** Such a refusal now ends the read's first pass, as an answer that is not fresh does. `Reads` repeats it at the version that the poll has found, which is committed, and
does not move. A longer wait would only have moved the threshold.

**Cost.** On slow disks a fresh read of a busy group still spends those 100 ms. A fresh read that first meets a replica without the partition takes one more trip.

**Test.** `FreshnessTest.aKeyThatIsSetAllTheTimeCanBeReadWhileTheDisksAreSlow`, with unequal syncs of up to 500 ms.
