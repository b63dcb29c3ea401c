# One refused multi rotated the audit log away

2027-01-05 · current

**How it showed.** A refused multi of 1 MB, from a client with a user name of 4,000 control characters, wrote 1.4 GB of lines. Also, `addauth digest baresecret` was logged as the user `baresecret`.

**Cause.** Each step had a line, and each line the whole of the escaped names. ZooKeeper takes a secret without a colon for its own user name.

**Fix.** A refused multi has lines for its first 16 steps, and one that counts them all. Values are cut after escaping, and user names at 256 characters. A login's line always
shows the name that it adds. A digest's user name is left out, also in the console, if it hashes to the digest.

**What is left.** A line still takes some 20 times the bytes of the shortest request, so enough separate requests rotate the log, as they must.

**Attempts to break it,** by reading only. A multi whose client hangs up still gets a line for each step, as it may have happened. That is no more than separate requests get.

**Tests.** `AuditTest.aRefusedMultiTakesAFewShortLinesWhoeverSendsIt` and `aSecretWithoutAUserNameIsNotShown`.
