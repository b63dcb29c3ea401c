# Racing a few clients, and a slow delete that stopped its server

2027-01-10 · current

A model that had written none of it tried to make the newest changes to the store and the request path lose data or answer wrongly. It found one crash, and no wrong answer.
All runs shared a machine with a load of 50 to 200 on 32 cores. So no time here means anything, and the paths for loops with time to spare were taken less often than on a quiet one.

## The crash

**Any delete that succeeded after more than 100 ms stopped its server.** The slow log read every reply as that of a multi, and a delete's is empty. It also called every refusal "failed". A chaos run of three minutes had 15 such stops, and did not recover.

The log is on by default, but the simulator's seeds and nearly all scenarios never turn it on, and none of its own tests had a slow delete. The fix looks at the request first (`SlowLogTest.eachKindOfReplyIsNamed`).
The seeds still run without it, since its timers would make each fixed seed another run. To try it there, call `keepSlowLog` and `setSlowThreshold` in `ServerMachine.boot`.

## Races that reach the new paths

[Visits, reading ahead, and a read that passes a change](../decisions/requests/a-few-clients-that-wait.md) need a few clients that ask again at once, and the simulator has no threads. So `RacingClientsTest` has four stock clients on three servers.
One writes the same node again and again. Others change its ACL, set a first watch of each kind, set it by version, read it, give it a child, or take its session over and close it. Two more races check values of up to 1 MB byte by byte, and count descendants while one moves between levels.

With counters put in, 50 s of that made 93,000 visits, over 1,500 writes from rows read ahead, and over 1,500 reads that passed a change. Two defects were planted to see that the races can fail:

| Defect | Heats of 0.3 s that caught it |
|---|---|
| A write from rows read ahead commits at the newest watermark. | Watches: 24 of 26. A delete and a child: 4 of 12. Versions: 2 of 13. ACLs: 4 of 39. |
| A read that passes a change claims to be right through it. | 29 of 45 |

**The first race with ACLs caught nothing,** in 26 heats. It kept to one node, most likely so contended that nothing was read ahead for it. Now the writer goes on to a new node after nine writes.

## What held

| Run | Result |
|---|---|
| `chaos --all-faults --keeper-clients --tls`, six clients for 170 s, after the fix. The races ran beside it without TLS, and their large values kept checkpoints going over old files. It killed all store nodes at once, replaced one, and put an old disk back. | Every promise held. So did 258 heats, and faults cut 26 short. |
| `chaos --upgrade-to` from the real 0.5, which takes every node up, back and up again before it confirms. This was before the slow log. | Every promise held over 209,000 requests. So 0.5 reads logs that keep spare room. |
| `bench store --check-history` and the races on three combined nodes, with kills, a pause and a cut. | No wrong answer in 21,000 recorded commits and 85 heats. |
| `chaos` with slow disks, kills, a pause and a cut for 70 s, on the last changes of the day. | Every promise held, and 150 heats. |
| The simulator's seeds 910001 to 910300, with the slow log on at 20 ms. | All 300 passed. |
| A store of one node at 1.39 times its mark, with a thousand watched blobs, after it and its server were killed. | New sessions were refused. Holders came back, and a delete, a close and `session expire` each freed a lock. `du`, `limit set` and `tree rm` worked, and sessions were taken again some ten seconds after that. |

Past the third mark `status` says only that the store is full. That new sessions are refused is in the leader's log alone.

**Only read, and not run:** the salts of reused files against torn and lost writes, a crash between the exchange of two names and its sync, and the new mark for Go. A stalled disk on the leader and the shorter pause of the one sync met only the random faults above. No real power was cut, and no stock client had TLS.
If the disk loses a whole file that is written over an older one of the same name, the old one is sound. That is the same as a lost rename was before.

## The tests that had been changed

| Test | Verdict |
|---|---|
| `TreeCommandsTest`, a copy beside a full backlog | It let any first line of news pass. It now names that line. |
| `OverfullStoreTest.soDoThoseThatHaveAWatcherEachPastTheThirdMark` | **Weaker than the expected failure that it replaced,** which asked for its bound from the second mark on. The bound is there to leave room for a repair, and the third mark does that, so it stays. |
| `OverfullStoreTest.everyDeleteIsTakenAndLeavesLessThanItFrees` | Its new allowance is what the old measure had hidden, by charging each subscription for a group. The measure is now the store's own. |
| `CostOfARoundTest`, `PollIntervalTest` | They hold a changed design as tightly as the old one. That design makes three times the rounds for callers in a hurry. |
| `BareTlsTest`, `DocumentsTest`, `ExpiryClockTest`, `ReleaseTest`, `WatchListTest`, `CrowdedFullStoreTest`, and those that only follow a new signature | As strict, or stricter. |
