# Locks were late when a server died as they fell due

2027-01-05 · current

**How it showed.** On slow disks, one of three servers was killed just as a lost rack fell due, and a third of the rack stayed until T + 7 s. In virtual time a few locks were enough: with commits of
a second they went at T + 6.5 s. Version 0.2 took 5.5 s, and [the head start](bug-lost-rack-was-late-on-slow-disks.md) on a server's own slices had added the rest.

**The cause.** Four waits came in a row: for the dead server's last claims to commit, for them to lapse, for the new claim to commit, and for the cleanup to commit.

**The fix.** A server ticks ten times a second, so its ticks show that it is dead much sooner than its claims do. Once they are 600 ms overdue, `Shares` deals its slices to the others, which scan
them while they claim them. The worst case is now T + 4.5 s.

**The cost.** If a server only pauses for that long, two may begin on the same sessions. That wastes work, and is safe.

**The test.** `CleanupDeadlineTest.aServerThatDiesAsLocksFallDueKeepsNoneOfThem`.
