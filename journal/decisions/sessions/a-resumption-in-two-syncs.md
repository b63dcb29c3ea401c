# A resumption in two syncs

2027-01-08 · current

**The problem.** With twenty addresses and T = 10 s, Java gives a handshake 500 ms. At syncs of 200 ms a resumption often took longer. The client then got in [at its third attempt](settled-by-the-reconnect.md), whose writes wait for a ping.
[One that is too busy to ping](../../experiments/breaking-the-shared-receipt.md#the-client-that-is-too-busy-to-ping) was hung up on, and began again.

## Options

We built only the last.

| Option | Verdict |
|---|---|
| Open the gate after a while, or by the client's habits. | An abandoned write could land after the reconnect. |
| Let the refusal be a ticket, good for one early answer. | Two attempts can show it, so somebody must decide between them with no commit. Only the old server could, and servers would then depend on each other. |
| Make a busy client ping. | Java pings only when it has sent nothing, which a server cannot bring about. |
| **Leave out the fresh read, which waits for the sync under way.** | Chosen. The answer still follows the commit, so there is no window. |

We had looked only for a way through the gate. The easier question was why the first attempt failed.

## The choice

While every tick takes over 100 ms, a resumption is decided at the newest version that its server knows. That must be no older than the client's zxid, so that the new epoch lies above every handshake that the client has abandoned.
The commit conflicts if the session has changed since, as a write's does. Only a plain grant is made so. A refusal, a suspect handshake and an early answer are confirmed by no commit, and each goes back to the fresh read.

On quick disks nothing changes. There the fresh read costs little, and lets more overtaken handshakes be turned away.

## Measured

Three store nodes and two servers on a crowded machine. Of 60 bare resumptions at syncs of 200 ms, the median took 450 ms before and 340 ms now. Nine took 500 ms or more before, and now the longest took 442 ms.

Then 90 Curator clients listed each server ten times. A third sent five writes a second without waiting, which is 140 in the 28 s after the fault. These are the writes of those among them that moved. Each row is one run, with both versions side by side on six cores.

| Syncs, fault | Before: clients, suspended again | Least and median writes | Now: clients, suspended again | Least and median writes |
|---|---|---|---|---|
| 200 ms, kill | 20, 14 | 7, 80 | 15, 7 | 94, 122 |
| 200 ms, pause | 12, 8 | 7, 68 | 19, 0 | 93, 103 |
| 300 ms, kill | 11, 11 | 5, 5 | 15, 5 | 5, 135 |
| 500 ms, kill | 15, 15 | 4, 5 | 14, 13 | 2, 3 |

We did not trace why seven still missed an attempt after the kill at 200 ms. In the pause, which freezes half of the addresses, one idle client of each version lost its session. So did one at 500 ms before. No kazoo client did.

A share of less than two syncs stays [a limit of capacity](../../../docs/develop/guarantees.md#capacity).

**The tests.** `EarlyWelcomeTest.aBusyClientIsBackAndWritesAtItsFirstAttemptIfThatOutlastsTwoSyncs`, which failed in all 15 cases, and `noSessionIsRefusedAtAnOldVersion`. The model store gave fresh versions at once, which had hidden their cost.
