# A client's data could pass for a record of the log

2027-01-05 · current, and [extended to the order log](bug-client-data-passed-for-an-order-record.md)

**How it showed.** By reading, and then in a test that puts forged records where a recycled file would still hold a client's bytes. Recovery took them for its own.
A forged record could also "prove" that a torn end was damage, which keeps a lone node from starting. The client has to guess the segment's number and the offset, but one value holds thousands of guesses.

**Cause.** A record's checksums had no secret.

**Fix.** In the log of sections both checksums now cover a secret that comes from the store's random id. A segment's first record says whether they do, so old files are still read.

**Cost.** Such segments are in format 0.3, and are written only once the upgrade is confirmed. Reading sections for a peer takes one more read of each file.

**Test.** `WriteAheadLogTest.whatAClientLeftInAFileThatIsUsedAgainCannotPassForARecord`.

**Refuted.** Each sync writes the log's last 4 kB again, and we feared that a torn block could take acknowledged records with it. But their bytes are written just as they were (`FileDiskTest`), so any mix of old and new sectors has them.
Only a disk that destroys a sector, and so does not keep what it has synced, loses them. No real loss of power was tried.
