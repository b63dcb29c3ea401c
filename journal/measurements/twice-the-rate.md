# Twice the rate

2027-01-08 · current

This follows [the redesign](what-the-redesign-gained.md), after [turns in step](tracing-a-write.md), [a cheaper store](../decisions/store/a-cheaper-store.md) and [one receipt for a transaction](../decisions/requests/one-receipt-for-a-transaction.md). [The guide](../../docs/performance.md) has the runs and the commands.

## The main job

| In the order run | 0.3 | `eb11d62c` | The guest's wait for the host's cores, s |
|---|---|---|---|
| First | Did not finish | 68,761 | 993; 78 |
| Second | 34,729 | 96,754 | 132; 73 |
| Third | 46,541 | 96,754 | 1; 1 |

**The quiet pair gives 2.08 times, where the goal is three.** Against the 53,876 that 0.3 held some hours earlier it is 1.8. At 117,605 the quiet run had a p99 of 30 ms. No rate has been held for ten minutes on one machine.

| A write at about 46,000 a second | 0.3 | After the redesign | Now, in one run | Goal |
|---|---|---|---|---|
| Median, ms | 11.6 | 14.0 | 8.4 | |
| Servers' µs | 235 | 119 | **155** | Half of 0.3's |
| Store's µs | 133 | 79 | **84** | A third |
| Servers' kB | 41 | 17 | 16 | 4 |

**So at that rate we gave CPU back, and a goal that was met is now missed.** We take it to be the price of a fourth loop and of shorter waits, but did not time those apart. At the top rate a write costs 103 and 45 µs.

## Where the rest goes

| µs for a write at 110,000, in one profiled run of `bfcf4fcf` | |
|---|---|
| Servers: the kernel, for clients' sockets | 55 |
| Writes; the store's client; Netty and tasks | 9; 8; 8 |
| Sessions; watches; reads | 6; 5; 3 |
| All else | 16 |
| **Servers, whose floor is about 63** | **110** |
| Store: Netty and tasks; applying | 11; 9 |
| The kernel, sleeping and waking | 15 |
| All else | 11 |
| **Store** | **46** |
| The generator | 66 |

Over half of the machine now goes on the clients' sockets and the generator. Three times would need nearly all of our own code to halve again. We would next build a transaction as bytes, and let a server use fewer loops while it has little to do.

## The stream

Each is one run at 45,000 writes a second, and began before the 3 million znodes were created. So neither shows a steady state, and **both miss the goal of a second.** They were [traced later](../decisions/recovery/keeping-up.md).

| | Lag, s | Servers' CPU | Store's CPU |
|---|---|---|---|
| The archive | 33, rising to 47 | +19% | +16% |
| A standby 80 ms away | 45 in the median, and up to 53 | +18% | +16% |

The standby applied only 4 MB a second, with a fifth of a core. [On a small tree](../decisions/recovery/a-standby.md) it had caught up at 123,000 writes a second.

## The promises, once more

After the last fixes we ran [the independent recorder and checker](../experiments/breaking-the-shared-receipt.md) twice more, on `57b80036`, with 11 and 20 faults in 150 s. Both held, for raw and stock clients.

## Not measured

A hundred reads for each write at a p99 of 25 ms, TLS, and a hundred limits at full size. The servers' cheaper writes were counted, but not timed by themselves.
