# Once an overload's clients begin to leave, their reconnects keep it collapsed

2027-01-10 · current

A model found it while [combining the limits](../../experiments/combining-the-limits.md), which has the steps.

**How it shows.** Warm servers level off in an overload. But once something has kept clients waiting for 2T/3, hundreds leave each second, and that did not end in any run while the load lasted. There are 8,000 or 9,000 sessions with T = 10 s, and each server has one core.

| What sets it off | Offered a second | Done a second: before; after | Expired |
|---|---|---|---|
| Nothing: a step in the load after 45 s of warming up | 220,000 | 22,000; 23,000 | 0, and nobody left |
| Such a step after 35 s, on servers that were slower | 200,000 | 15,000; 2,400 to 11,000 | 6 of 50 stock Java clients, and at least 3 others |
| Such a step after 10 s | 200,000 | 5,700, all on offer; 3,200 to 5,100 | 0 |
| **ZooKeeper** in that last case, on the same three cores | 200,000 | 5,800; 23,000 to 35,000 | 0, and nobody left |
| A step after 20 s, over TLS | 60,000 | 11,600; 1,400 | Thousands, but the disks were slowed just before the first was told |
| One of three servers is killed, on shared cores | 90,000 | 26,000; 4,700 to 11,000 | 0 |
| The whole store is killed and started | 60,000 | 21,000; 2,300 to 4,600 | 0 |
| A step with 16,000 sessions, and then a lost rack under 5,000 listeners | 100,000 | 11,000; 150 to 1,600 | 6% of the 8,000 busy sessions and 76 listeners, and more gave up |

**The cause.** We profiled the third row, with a build that printed each loop's turns and rooms. The reconnects were the least of it.

- The compiler had a third of the core, and the serving loop 40%.
- The loop spent 55 to 85% of its time on its sockets, at up to 30,000 reads a second. After each pass its tasks, which make all the answers, got a millisecond or Netty's least of 64 tasks.
- It ended 700 to 850 batches a second, just enough for 4,000 sessions. Then a probe of the base time cut the room to an eighth, and overdue batches waited like any other. It ended 90 a second, and thousands left at once.

**The fix.**

- An overdue batch does not wait for room, only for memory.
- Once the sockets have taken 4 ms of a turn, the tasks get twice as long, up to 60 ms (`TaskShare`).
- A client that is far behind is read every 500 ms, where it was 250.
- If a write still cannot begin in time, and its client is too busy to ping, all the client's waiting calls get `OPERATIONTIMEOUT` (`StepQueue.giveUp`). A reconnect would have dropped them too.

| The third row, one run each | Done a second | Left in the first 30 s | Of 50 stock clients |
|---|---|---|---|
| Before, for 25 s | 2,400 to 6,300 | 7,924 | 50 times |
| The first, and up to 500 ms for the tasks | 6,600 to 12,000 | 309 | none |
| The first three | 9,600 to 18,000 | 31 | none |
| As it landed, with the fix for slow disks | 8,000 to 9,600 | 460 | none |

We do not know whether the last two rows differ by chance or by the code. The last run had no refusal.
With 500 ms for the tasks, turns took most of a second, and a modest client waits for several. The longer rest saves the same reads at no cost to others.

**The cost.** A dead client that was far behind can seem alive for 250 ms longer. An overload with overdue batches has more under way, up to the room's largest size.
One server on three cores did 93,000, 108,000 and 90,000 small sets a second before, and 98,000, 87,000 and 86,000 after, in alternate runs of 10 s. That is too noisy to rule out a loss of some percent.

**What is left.** ZooKeeper still does two or three times as much on cold cores. We did not rerun the other rows. Only ordinary writes are refused in time: reads, long writes, batches that set watches, and clients under an operator's limit wait on.

**A seed.** On an earlier state of this change, `simulate --seed 12 --with LIMITS,SLOW_LOG,SLOW_LISTENER,COMBINED` had a lock go at T + 5.4 s, with T = 1.5 s. A conflict spared the session 2.8 s after its last frame, and the next attempt came 3 s later.
That fits a held heartbeat, which lasts for `ExpiryIndex.LEAST_LIFE` from its commit. The cleanup then met an unknown outcome and a conflict. This change touches none of that. The seed passed on the code that landed, with no fix for it.

**The tests** are `BusyCrowdTest` and `TaskShareTest`. Processors cost nothing in virtual time, so the collapse itself has none.
