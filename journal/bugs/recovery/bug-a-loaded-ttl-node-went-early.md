# A loaded TTL node went early

2027-01-09 · current

The guide admitted it, and a model that listed the limits took it for lost data. A node with a TTL of 20 minutes, set while its server's clock was a day behind, went two minutes after a load.

**Cause.** Its age was [its source's last time less its mtime](../../decisions/sessions/long-ttls-by-monotonic-time.md). Those come from two wall clocks, and ZooKeeper's files have no other time by which to check them.

**Fix.** A loaded node counts from the end of its load. No wall clock makes any node older now, so the note of the clocks that 0.3 left is no longer read either.

That made one rare path the usual one: the wall clocks pass mtime + TTL first, and the rest is waited for in steps. The last step ran by the sessions' clock, and a test on a slow store was over 15 s late. It now runs by the monotonic one.
A load in the format of 0.2 has no note of its end, and a child's delete made its node wait two more minutes. A load that has been dated now counts as aged.

**Cost.** After an import, a restore, a move or a promotion, a node can stay for up to its whole TTL longer. A backup could carry true ages, but an import could not, and late is the lesser harm.

**Test.** `InheritedTtlTest`. Its cases that demanded the remaining time now demand the whole, to the same seconds.
