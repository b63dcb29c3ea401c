# Locks were late when a server died as they fell due

2027-01-05 · current

**How it showed.** On slow disks, one of three servers was killed just as a lost rack fell due, and a third of the rack stayed until T + 7 s. In virtual time a few locks were enough: with commits of
a second they went at T + 6.5 s. Version 0.2 took 5.5 s, and [the head start](bug-lost-rack-was-late-on-slow-disks.md) on a server's own slices had added the rest.

**The cause.** Four waits came in a row: for the dead server's last claims to commit, for them to lapse, for the new claim to commit, and for the cleanup to commit.

**The fix.** A server ticks ten times a second, so its ticks show that it is dead much sooner than its claims do. Once they are 600 ms overdue, `Shares` deals its slices to the others, which scan
them while they claim them. The worst case is now T + 4.5 s.

**That was not enough.** Somebody who tried to break it killed the server at other moments, and got T + 5.7 s. Ticks show a death only a commit and two syncs after it, and the cleanup's commit comes after that.
So while commits take over 400 ms, servers also greet each other ten times a second, on the port for forwarded writes (`PeerProbes`). One whose link closes, or that misses five greetings, loses its slices at once.
It is suspected for 3.5 s at most, so that servers which cannot reach each other do not fight over slices.

Greetings are answered by the loops that serve clients, which a lost rack's events keep busy. So at first a busy server lost its slices, and 600 sessions took 970 attempts. While a crowd is being ended, only a closed link now counts
(`CleanupDeadlineTest.norDoTheyIfOneIsBusyWithARacksEvents`).

This is the latest of 120 locks, with 500 ms added to each sync and a server killed as they fell due.

| | before | after |
|---|---|---|
| Real processes, T = 4 to 15 s | T + 5.6 to 6.4 s | T + 4.5 to 4.9 s, as with no death |
| Virtual time, 200 runs | T + 6.0 s | T + 3.5 s, or 4.0 s if it freezes |

**Attempts to break it.** A tester lost 600 sessions on slow disks and killed or unplugged a server, and no lock was late. With that server frozen, 48 went at up to T + 5.8 s in one run, and none with syncs of 300 ms:
in a crowd only ticks show a freeze. A partition between the servers that came and went gave T + 5.5 s, which was no worse than without it.

**The cost.** If a server only pauses for that long, two may begin on the same sessions. That wastes work, and is safe. On a slow store each server has one more link to each other one.

**The tests.** `CleanupDeadlineTest.aServerThatDiesAsLocksFallDueKeepsNoneOfThem`; `HeartbeatDateTest.locksGoInTimeOnSlowDisksThoughTheirExpirerDiesAsTheyFallDue`.
