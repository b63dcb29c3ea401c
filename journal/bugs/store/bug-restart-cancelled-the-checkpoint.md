# A restart of the whole store cancelled the checkpoint that was due

2027-01-05 · current

**How it showed.** Each such restart added up to 512 MB to the log that the next had to replay.

**Cause.** The recovered log made a checkpoint due before anything was applied. It was taken at round zero, wrote nothing, and put the next one off.

**Fix.** A checkpoint begins only once the node has replayed the log that it started with. Also, after a minute an eighth of the usual log is enough, if that is as much as the data, so a light load leaves little to replay.

**Cost.** A small store writes up to one checkpoint a minute, and never more bytes for that than it has logged.

**Tests.** `TrimmingTest.aRestartDoesNotPutOffTheCheckpointThatIsDue` and `aLightLoadIsCheckpointedBeforeItsLogIsLarge`.
