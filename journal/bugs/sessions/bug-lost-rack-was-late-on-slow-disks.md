# A lost rack's ephemerals outlived their deadline on slow disks

2027-01-05 · current

**How it showed.** 3,000 sessions of 20 ephemerals fell silent. With syncs of 70 to 250 ms the last went at T + 6 to 12 s. One session with 20,000 was late at 500 ms.

**The cause.** Three bounds assumed a commit of a few milliseconds. The expirer ended 24 sessions at a time for a second, the limiter for clients' writes then cut its 512 to 64, and a large cleanup made four steps at a time.

**The fix.** Terminations have [a lane](bug-handshakes-waited-behind-writes.md). `CleanupQueue` divides the sessions that wait by the commits that still fit before their deadline, so it starts 24 on a quick store
and all of them on a slow one. `EphemeralDeleter` has as many steps under way as make 50 a second. The `ReadBudget` still bounds the memory, at about 2,000 such sessions for each server and commit.

That was not enough on real processes, for two reasons. Just to *read* a rack's nodes took a cold cluster two seconds. So in a crowd a termination is now read and decided up to 1.5 s before its session is due, and
sent when it is (`Silence`). And all servers' ticks come in the same bursts, so the race for the slices was even: one server won most of them, or two ended the same sessions. Each now has a head start
of one commit, or at least one tick, on its own share (`SessionExpirer`).

These are the last times at which a read showed an ephemeral, in three runs each. Three store nodes, three servers and the clients shared ten cores, and 3,000 sessions watched the rack.

| Added to each sync | A commit took | Before | With the lanes | And read early |
|---|---|---|---|---|
| 120 ms | 0.5 s | T + 7.1 to 9.7 s | 3.8 to 4.9 | 2.8 to 3.2 |
| 250 ms | 0.9 to 1.0 s | 10.4 to 14.7 | 4.2 to 5.4 | 3.1 to 4.4 |
| 500 ms | 1.6 to 1.8 s | 18.4 to 22.7 | 6.4 to 7.0 | **5.2 to 5.9** |

At 500 ms a commit takes longer than the second for which the deadline is promised. Between 9 and 64 of the 60,000 ephemerals were late. Those terminations had met [a false conflict](bug-a-racks-cleanups-aborted-each-other.md): a session is
due at T + 1.5 s, the clock moves in steps of one sync, and two commits in a row take 3.4 s.

In a later run at 500 ms, with a write taking 1.9 s, the last was shown at T + 4.0 s, and at 250 ms at T + 2.8 s.

The history checker could not have seen any of this, since it took every gap of 500 ms between writes for an outage. A gap of up to a second now counts against a cleanup, unless it meets a fault other than slow disks.

**The cost.** On a store that is slow or behind, other clients feel a lost rack more, and for a shorter time.

**What did not do.** A higher floor for the limiter was enough at 250 ms, but not at 500. Four times the budget for reads gained little, since the processors were the limit.

**Attempts to break it.** No session went early in 179 random runs in which a crowd's ends had been decided, and then met outages, pauses, cuts, kills, failed calls and clients that spoke at the last moment.
The rack also goes in time beside 10,000 empty containers and 1,500 writers, on unequal disks (`LostRackTest`). With everything on four cores the processors are the limit, even on quick disks: T + 4.3 to 6.9 s, and 4.8 to 6.8 in version 0.2.
The head start made [locks late when a server died](bug-locks-were-late-when-a-server-died.md).

**The tests.** `CleanupDeadlineTest`: `aLostRackGoesInTime`, `aRackIsReadBeforeItIsDue` and `onSlowDisksServersDoNotEndTheSameSessions`. Over 60 seeds and phases of the sync, the second ended between T + 4.0 and 4.8 s.

**The first case again.** It has three store nodes, three servers and 6,000 clients, with syncs of 120 ms. We ran it on six cores, four of them shared with builds, and noted when the last read was sent that still showed an ephemeral.
At a load of 9 and 33, `b77e4d4f` was in time, with T + 4.1 and 2.9 s. At 114 to 156 every commit was **late in one run of two**: `520c9a4d` with T + 6.5 s, `b77e4d4f` with T + 5.2 s, and `4966e6e8` with T + 5.2 s. So we saw no regression, but starved cores make a rack late.
