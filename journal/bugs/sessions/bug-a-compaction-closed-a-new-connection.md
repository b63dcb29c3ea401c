# A compaction closed a connection that had just resumed

2027-01-09 · current

**Found by** the whole suite, once other fixes had shifted the timing of `ShortConnectionsTest`.

**How it showed.** A client with only persistent watches resumed, sent its list, and was hung up on.

**Cause.** Its log was trimmed between the read of its subscriptions and that of its changes. A replay [reads on from what was kept](../watches/bug-a-fast-listener-expired.md) in that case, but only did so once the list had come.

**Fix.** It also does so before the list, if all the session's watches are persistent. That costs nothing.

**What is left.** A session with one-shot watches is still hung up on in those milliseconds. It keeps its session and its events.

**Test.** `CompactedResumptionTest` compacts the log at each half of a read's time through a resumption. `ShortConnectionsTest` had met that moment only by chance.
