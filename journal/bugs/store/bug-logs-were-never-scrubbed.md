# Damage to a log was found only at the next start

2027-01-10 · current

**Found by** a model, reading what [the scrubbing of checkpoints](bug-damage-gathered-on-every-copy.md) had left.

**How it showed.** In a test, one bit of the same log was flipped on every running node. After a power failure half a minute later, the store did not come back.

**Cause.** A running node never read its logs, and replaced them only once an hour or so.

**Fix.** `LogScrubber` reads the synced part of each log, again and again. On damage the node logs a warning, and ends the segment if that is still open. It writes a checkpoint 15 s later, when no section of that segment can still be ordered.
It then trims without keeping anything for slower peers, and deletes the file in place of using it again. Nothing is rewritten in place.
The order log goes by a majority's checkpoints as ever. So where only one copy is damaged, it stays until the peers next write theirs, and they have sound ones meanwhile.

**Cost.** Up to 2 MB a second of reading for each log, with 10 s between passes. A peer that is away during such a trim may have to copy.

**What is left.** Damage to every copy still loses writes if all nodes crash before they have found it and written their checkpoints. That is about half a minute for a short log, and eight more minutes for each gigabyte.

**Tests.** `DamagedDiskTest.aLogThatIsDamagedOnEveryNodeIsReplacedByACheckpoint` and `soundLogsCallForNoCheckpoint`.
