# All greedy clients together filled a server's heap

2027-01-05 · current

**How it showed.** `bench greedy` failed with all kinds together, on a server of 2 GB. Collections left its heap full, a loop stalled for 5 s, and honest requests waited up to 15 s, where 3 are allowed.

**Causes.** We traced each loop's turns and tasks, its time on and off a core, the collector, and the heap. No one task was long. A request needs several turns and a pipeline several commits, and four things multiplied.

| cause | fix |
|---|---|
| Every new socket was taken in at once. Its tasks, 1,000 to 1,900 for a loop, were ahead of each answer from the store, and got a millisecond a turn. | A turn takes in 32 sockets. While any wait, the tasks get twice as long as the sockets had (`EventLoop`). |
| A loop decoded every huge frame that had arrived. | They wait in their backlogs, and the loop rests after each (`DecodingTurns`). A ping is still heard meanwhile, but does not end a list of watches. |
| A dozen huge requests filled the pool for inboxes, which cut an honest pipeline of 200 into a dozen commits. | A modest inbox competes only with small calls (`ConnectionRegistry`). |
| Garbage came at up to 700 MB a second, and lived long enough to grow old. A dump had about 630 MB live while 1,800 were used. | A reply's body is no longer copied for each client, and an unfinished long frame is wholly outside the heap. |

**Results.** The longest honest wait with all kinds together. The bench, a store and two servers shared the cores. It has 11 kinds in the first row, 15 in the second and 17 in the others.

| code | cores | machine | longest wait, s |
|---|---|---|---|
| 0.2 | 4, 8 | idle | 3.2 to 6.6, and 4.1 to 4.4 |
| unfinished frames mostly off the heap | 4 | crowded | 6.3 to 15 |
| all fixes but the inboxes' | 4, 8 | idle | 4.0 to 6.9, and 4.8 to 5.8 |
| all fixes | 4 | crowded | 4.9, which fails |
| all fixes | 16 | crowded | 1.8 |
| all fixes, the whole of `bench greedy --seed 9301` | 12 | crowded | 2.4, and it passed |

The last three rows are one run each.

**Failed attempts.** Moving unfinished frames off the heap did not shorten the wait. Decoding was thought to be the main cause, and was a twentieth of the loops' time. With turns for sockets and frames alone the wait was still 12 s on four crowded cores.

**Still open.** The stage still fails when the bench and all three nodes share four cores. And the more quickly greedy clients are served, the more garbage they make: in the run that passed, 32 collections left the heap 95% full, and each loop waited 9 s for memory in all.
Only a bound on the bytes served in a second would end that. The wait depends on the collector and the machine, so no test of it would fail every time.

**Cost.** A server can use up to a quarter of its heap's size more outside the heap. A loop decodes at most 250 MB of huge requests a second. During a flood of connections an honest new one waits in the same line, and its handshake is dated when it is read.

**Tests.** `NettyNetworkTest.aFloodOfNewSocketsIsNotAheadOfALaterTask` and `aLongBodyIsNotCopiedInTheHeap`, `BoundedWorkTest.aSmallRequestWaitsForTheDecodingOfOnlyAFewHugeOnes` and `hugeRequestsThatWaitDoNotCutAModestPipelineShort`,
`WatchListTest.aPingDoesNotEndAListThatWaitsForItsTurnToBeDecoded`, and `FrameReaderTest`. `GreedyClientsTest` runs each kind, and `bin/nightly` the whole.

**Later runs,** with three store nodes and three servers on four cores, had waits of 6.9, 3.7 and 3.8 s. In the last two, 61 and 41 listers of the huge directory lost their connections. The second of those runs told lost listings from wrong ones, and none was wrong.
They went all at once, about a timeout after the stage began, so probably their replies were later than their leases, which only a ping renews. In each of the three runs a dead client's lock was late, by up to 2.8 s, after a handshake that the attacked server had left unanswered.
By reading, that is the cost above. To date a handshake from when its socket was accepted has not been tried.
