# One long x509 name froze a serving loop

2027-01-05 · current

**How it showed.** A client with no permissions sent a create whose ACL named `x509:1.2.999…9=x`, with a million digits. The loop stood for a minute, and its honest sessions expired.

**Cause.** Each id was parsed before any check of length, and the JDK's parser takes quadratic time over a long number.

**Fix.** Sizes are checked first. An x509 name may be as long as a connection's ids, 4,096 characters, since no longer one can ever match. At that length
fifteen kinds of awkward name all took under 0.5 ms. Parsing stops once an ACL's ids pass 64 kB, and duplicates are found by sorting, because a client can make
entries' hashes collide. Imported ACLs are not parsed, and load as before.

**Attempts to break it.** It held, under `bench greedy --kinds long-names` too. The slowest of five more kinds of name took 0.1 µs a character.

**Test.** `LargeAclTest.anX509NameThatNobodyCouldProveIsRefusedUnread`.
