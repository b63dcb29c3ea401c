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

The stage still failed when the bench and all three nodes shared four cores. And the more quickly greedy clients are served, the more garbage they make: in the run that passed, 32 collections left the heap 95% full, and each loop waited 9 s for memory in all.

**Cost.** A server can use up to a quarter of its heap's size more outside the heap. A loop decodes at most 250 MB of huge requests a second.

**Tests.** `NettyNetworkTest.aFloodOfNewSocketsIsNotAheadOfALaterTask` and `aLongBodyIsNotCopiedInTheHeap`, `BoundedWorkTest.aSmallRequestWaitsForTheDecodingOfOnlyAFewHugeOnes` and `hugeRequestsThatWaitDoNotCutAModestPipelineShort`,
`WatchListTest.aPingDoesNotEndAListThatWaitsForItsTurnToBeDecoded`, and `FrameReaderTest`. `GreedyClientsTest` runs each kind, and `bin/nightly` the whole.

**Later runs,** with three store nodes and three servers on four cores, had waits of 6.9, 3.7 and 3.8 s. In the last two, 61 and 41 listers of the huge directory lost their connections. The second of those runs told lost listings from wrong ones, and none was wrong.
That has [its own entry](bug-listers-were-hung-up-on.md), and so has [a dead client's lock that was late](../sessions/bug-a-handshake-behind-a-flood-kept-a-lock.md) in each of the three runs.

## Shorter turns

We traced again, with the bench and three nodes on four cores. Each busy thread then gets a tenth of a core, and a turn of a serving loop took 0.3 to 2.6 s. An honest write needs at least three turns, and two trips on the link to the store that the serving loops share.

| the honest request waited behind | fix |
|---|---|
| The copying of whole replies of 16 MB, many for clients that never read. That was the largest part of the loop's tasks. | A long body is copied 256 kB at a time, as the socket takes it (`NettyLink`). |
| A thousand sockets whose peers had closed in the middle of a long frame. Netty reads those in every turn, though they wait in line. | In a flood such a socket is dropped. |
| A turn's 32 new sockets and 16 long frames, which took ten times as long as they should. | Each line gets a millisecond, and hosts take turns in it (`SocketLine`). |
| Up to 44 MB that heavy pipelines had borrowed, on a link that brought 20 to 40 MB a second. | Serving loops lend nothing for a second after any backpressure (`Router`). |

Each row below is one run of all kinds together, with tracing and a quicker preparation.

| code | longest honest wait, s |
|---|---|
| before | 11.9 |
| the first two fixes, in a stage of 9 s | 4.6 |
| the first three | 3.8 |
| all four | 2.2 |
| all four, under a profiler | 12.1 |

In that last run a loop spent 4.6 s on 126 long answers to a word, which were encoded char by char. They are now encoded in one step. That has no test, since only its speed differs.

**Cost.** While a server holds greedy clients back, a pipeline of small writes to nodes of 16 kB is served ten nodes at a time, where it was 256. A write that is still unread in a flood of long frames is lost if its client closes without waiting for the answer, as it would be in a reset.

**Not kept.** To peek at each waiting socket, and let those go first that resume a session, would not work under TLS, and anybody can name a session. So a client still waits behind a flood from its own address.

**Tests.** `GreedyPeersTest`, `SocketLineTest` and `HeavyPipelineTest.borrowNothingWhileGreedyClientsAreBeingHeldBack`.

## Still open

`bench greedy --seed 9301` still fails when the bench and three nodes share four cores of a crowded machine. These are all the runs without tracing.

| run | longest honest wait, s | wrong answers |
|---|---|---|
| the whole bench, before the last fix: each kind alone | 0.44 | 0 |
| the same run: 17 kinds together | 3.8 | 2 |
| 17 kinds together | 3.6 | 24 |
| the 11 kinds of the first case | 2.5 | 1, whose text was not kept |
| the same again, to see that text | 6.2 | 433, and those that we read were waits |

No collection left the heap full in the last two, where each loop waited under a second for memory. In the whole bench the heap did fill, and loops stalled for up to 0.8 s.
We did not trace those runs. In the traced ones a turn still takes up to 0.7 s, largely for the rows of heavy pipelines, and a request needs several. One queue that remains can be shown in virtual time.

Every session may read 170 kB at once without a loan, and the link to the store serves reads in order. With 400 such sessions and a link of 10 MB a second, a small write waits 11 s in virtual time: `HeavyPipelineTest.inTheirHundredsKeepNoSmallRequestWaitingForThreeSeconds` is expected to fail.
To send heavy pipelines to the loop for large requests would not end that, since a client can stay just within its allowance. It takes turns by bytes in the store's client and in its nodes, which we have not tried.

**A cost that a tester found.** Loans stop for a second whenever the server holds any client back, however briefly. Beside one client that set two nodes of 300 kB each second, a pipeline of 2,000 deletes of 16 kB nodes took 8.5 s, where it had taken 0.7 s.

These last two have since been mended: see [account-once.md](../../decisions/capacity/account-once.md).

**On the way to 0.5,** `bench greedy --only-together --children 300000 --fill-mb 100 --seed 4003` passed on three crowded cores, with heaps of 2 GB. No answer was wrong, and no honest session expired. The longest honest wait was 2.998 s, of 3 allowed, and the p99 1.2 s. So the waits are still there. The single kinds were not run.
