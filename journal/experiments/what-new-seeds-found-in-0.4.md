# What new seeds found in 0.4

2027-01-08 · current

**The problem.** After the redesign of the request path and the store, one of 320 new seeds failed, and nobody had run all the planted defects on the new code.

## The failures

| Seed, on the commit where it failed | Cause | Now |
|---|---|---|
| 4100235 and 4100736 on 56850360: a lock stayed for as long as the disks were slow | Once [the resolver's ring](../decisions/store/a-ring-of-writes.md) had turned since a read, it aborted the reader whatever that had read. The ticks' probes alone turn the simulator's smallest ring during a commit of a second. All 138 claims of slices in 8 s were aborted, or seven attempts at one termination. | See below. |
| 4100499 on 56850360: a store node stopped, and called a sound file corrupt | The only holder of the data restarted with a long log. A new member had the broadcast groups at a later round, so the node gave its own up to copy them, which an only holder takes for damage. | It replays (`GrowingFromOneNodeTest`). |
| 4200668 on 26c166cc: five copies never came | The store rightly refused to put three of them in one zone. The simulated operator asked again for ever. | It adds a node, as the refusal advises, if by its own count the zones lack room. The change must still end. |

## What still fails

None of these lost a write or gave a wrong answer. The checks are unchanged.

| Seed | Cause |
|---|---|
| 4300519 on 3536221c and 4502864 on d7dd4012: ephemerals about a second late | Syncs of 419 and 356 ms, and sessions with too many nodes for a step, which those seeds shrink to a dozen. The checker allows three commits, and the guide more for many nodes. |
| 4500000 with `--pile-ups`, and 931040 with both options, on d7dd4012: Go waited for its third ping | Its list ended in a short piece. But the watches that it had not named could have filled another, so `ListEnd` took it for the rest of an old list. A piece has 160 bytes there, and 128 kB in life. The checker allows 10 s. |
| The store's `CRASH_BESIDE_A_DEAD_NODE` with 5004, on 56850360: a commit acknowledged without a quorum | It was sent 2 ms before the quorum was killed, and has the next version after the last one that was answered before. Its answer took 555 ms, and the test allows 500. The history keeps every rule. |

| Code | The simulator's new seeds | Failed |
|---|---|---|
| 56850360 | About 1,000 from 4100000, and 100 from 4110000 | 3 |
| 26c166cc | About 1,100 from 4200000. From here on three in ten had one or both options. | 1 |
| 3536221c | About 1,300 from 4300000 | 3. Like 4300295, 4300979 passes once the larger table is switched on. |
| 611a543c | About 3,370 from 4400000 | 0 |
| d7dd4012 | About 5,030 from 4500000 | 2 |

The store's seeds 5000 to 5019 and its fixed cases made 1,139 runs, with that one failure. Over 500 from seed 6000 passed on d7dd4012. Each takes about 8 s of a core. No node stayed behind in any run.

## A ring that has turned

| Option | Verdict |
|---|---|
| A larger ring in the simulator | A real ring has 32,768 places or more, but the same cliff, which 0.3's table did not have. |
| **A write that may have lost its place stands for any hash of its bucket, and no others.** | Chosen. A link has its round, so that takes no memory. With 398 writes in a ring of 256, under 100 of 1,000 unwritten hashes conflict, where all did. |
| **And a small ring has 2<sup>18</sup> buckets, not 2<sup>12</sup>.** | Chosen after 4300295 on 3536221c, where cleanups that each read dozens of keys still met false conflicts for 7 s. Under 10 of those 1,000 now conflict. It costs a small node up to 2 MB. |

The first two runs pass with the same slow disks if the new rule is switched on at the moment when those begin. A large ring has half as many buckets as places, so its cliff becomes only a steep slope.
Two tests need many false conflicts, and we broke one of them for half an hour. So a ring of under 64 places has one bucket, and behaves as before.

## Ephemerals behind held reads

One seed had once shown ephemerals a second late while a server's reads were held. No new seed did. So we ran 200 with only that fault and lost racks, and with every second read held for up to a second. One was 3.2 s late.
Its session had too many nodes for one step, and such a cleanup makes its reads one after another. The server kept its slice, since `StuckReads` gives way only for a read that is a second slower than a tick.
Hedging every slow read might mend it, but would copy large reads on a store that is slow already. We did not try that, and it stays a [known issue](../../docs/known-issues.md).

## The planted defects

`bin/plant-defects` built a module twice for each defect that names a test. It now builds once, and runs those side by side. Three were not caught:

| Defect | Why | Now |
|---|---|---|
| suffix-run-ahead-past-a-stranger | Its random test no longer read between a stranger's create and the news of the group ahead. | A scripted test delays that news. A stranger alone was not enough. |
| store-count-is-guessed | An invariant threw before any assertion failed. | The patch blinds the invariant too. |
| store-mark-spares-the-wait | A node threw first. | The test asserts that none does. |

## What a seed costs

A seed seemed to take 4 s of a core. But the compiler takes some 180 s in each JVM, and after that a seed took 2.2 to 2.7 s on a crowded machine. The profile is flat: the collector has 3%, and calls through interfaces 10%.
Only the heap of tasks stood out, with 14%. Tasks that are due at once now go past it, in the same order.

## A wrong guess

We thought that the new fault `copies` had changed the faults of the seeds that once failed, and that a random stream of its own would give them back. With that fault taken out, 61 and 20824001245 still differ from their runs on cb78f24f from the first fault on.
Every step and every packet draws from the one stream, so any change to the code does this. What keeps an old bug away is its scripted test.
