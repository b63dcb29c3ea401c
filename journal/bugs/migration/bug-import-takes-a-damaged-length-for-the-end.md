# An import took a damaged length for the end of the log

2027-01-05 · current

One flipped bit made a record's length point into the padding. The import took 99 of 500 writes, and reported no damage.

**Cause.** A record counted as unfinished if zeros lay behind its *claimed* end, within one read.

**Fix.** It is damage if the record's own checksum fits a shorter length, or if a whole record lies within the claimed one. Once for each file, all the rest must be zeros, which finds
holes longer than a read, and the file must not end inside a record, which finds a copy that was cut short.

**Cost.** Each log's padding is read once.

**Test.** `ReplayTest.damageThatLooksLikeTheEndOfTheLogIsFound`.
