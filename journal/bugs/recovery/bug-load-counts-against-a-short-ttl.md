# A load's own time counted against a short TTL

2027-01-05 · current

A node with a TTL of 20 s went 5 s after the end of a load that had taken 15 s, though its owner could not have set it meanwhile.

**Cause.** A loaded node aged from the moment when it was written.

**Fix.** The load records the versionstamp of its end, and no loaded node ages from before that.

**Cost.** One new key, from the format of 0.3 on.

**Test.** `LoadTest.theTimeThatALoadTakesDoesNotCountAgainstATtl`.
