# Checkers with fewer excuses

2027-01-09 · current

**The problem.** A model that read the checkers beside the promises found that they excused several of the worst bugs of 0.4. Some excuses had come in the commit that brought the fault, and others after a seed had failed.

## What they catch now

| It used to pass | Test |
|---|---|
| A silent owner's lock stays while its machine takes replies | `SessionPromisesTest.aReplyThatASilentOwnersMachineTakesIsNoHeartbeat` |
| A server that is back from a pause ignores a live client for as long again | `ServiceTest.aServerThatIsBackFromAPauseIgnoresAClient` |
| An event comes again though the handshake's zxid confirmed it | `WatchPromisesTest.aPersistentWatchGetsAgainWhatItsHandshakeHasConfirmed` |
| A stranger hears of a cleanup under a protected node | `AccessTest.aStrangerIsToldOfACleanup` |
| `chaos` only counts pings that are answered out of turn | `PongsTest`, since the checker has no other mode now |
| `chaos`, unless told otherwise, takes any stall for an outage | `SessionPromisesTest.aGapThatNoFaultOfTheStoreCausedStopsNoClock` shows what is now the default |
| `bench rack-loss` allows 120 s | `LyingServiceTest.aCleanupThatIsASecondLate` |
| A benchmark only counts live sessions that expire | `HonestServiceTest.anExpiryIsCountedAndFailsTheRun` |

The recorder had reset every link whose frames it dropped, which hid the events that a drain lost behind a proxy. It now closes two in three in order.

## Harder clients

In a trial, one client in five behaved like Node.js. Lists were held up for 1.5 T in place of 1.5 s, and Go waited 20T/3 for the answer to its handshake.

| Run | Failed | Cause |
|---|---|---|
| 130 seeds, with Node.js and no empty last piece | 25 | Spent watches fired again. |
| 90 seeds, with Node.js only at pieces of 128 kB | 5 | Go's last piece was full, and T passed before its third ping. |
| The same | 1 | Three pings ended Go's list while its piece was still unanswered, so a reply passed older events. |
| Three runs on real processes | 1 | After a crash and T without a list, Node.js got an event for a `getData` that had found no node, and so had set no watch. |

Both causes with Go have been fixed. The last one kept these clients out until [it was fixed too](../../bugs/watches/bug-an-event-came-for-a-watch-that-was-never-set.md). Then 150 seeds of 150 passed.

Where a server has waited T for a list, it must fire a watch that may be spent, or risk losing an event. The trial's checker allowed just that, once for each one-shot watch and connection.
It begins at 0.9 T, since clocks differ. A removed persistent watch may fire any number of times, since the server cannot tell it from one that is owed them all.
The first form of this rule counted any T of requests without a piece, and so would have excused every old connection of Go.

Node.js draws the same repeats at once if its list is within a path of a full piece. At 160 bytes that is one seed in seven. It could be known by its first xid, but a list would then end by a guess at the library, and a wrong guess puts a reply before its event.

A false alarm came up on the way. A cleanup's zxid is known only within a stretch, and the checker put it at the end, after a login. It then demanded an event that the ACL had rightly withheld (`AccessTest.soMayOneThatLoggedInWhileACleanupWasUnseen`).

## What is still excused

The [guide](../../../testing/README.md#what-it-allows) lists it, and [a later entry](what-the-checks-still-excuse.md) says which of these have gone. The fixed seeds are other runs after every commit, so a check that an open bug fails once in a thousand seeds fails about one build in seven.
That keeps in the allowance for three slow commits, the 2T/3 of an early welcome, the edges of an outage, and the limit of 1 s on holding the expirer's calls. Each should go with its bug.
Clients that cut a list short are only in `WatchListTest`, for the same reason.

A stricter check of slow disks and [early answers](../../bugs/sessions/bug-an-early-answer-promised-too-little.md) was kept as a patch until the simulator's seeds passed it. It is now part of the checker.
