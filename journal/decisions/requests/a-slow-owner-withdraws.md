# A slow owner withdraws

2027-01-10 · current, with [two corrections](../../bugs/requests/bug-slow-owners-came-and-went.md)

## Problem

Contended znodes are [forwarded to an owner](forwarding.md), which a hash chose among all live servers. So one slow server set everybody's tail, even if it had no clients: an outside generator's write p99 went from 17 to 654 ms.
A busy session meets that owner often, and all its later calls wait behind the forwarded one. On 33 machines whose hosts stole cores, the servers' mean commit times were 46 to 70 ms and one of 131, and writes waited seconds at the slow ones.

The main job hardly shows it. At 2,000 writes a second over 64 queues almost nothing was contended, and a starved server changed no figure. So `bench queues` has 16 queues, uneven sessions, and three ways to slow a server.

## Options

| Who decides? | What became of it |
|---|---|
| Each origin times its own forwarded batches, and passes over a slow owner. | Not built. Origins would disagree near any threshold, and [the slower of two owners starves](forwarding.md#when-a-slow-server-is-the-owner). The time of a batch also includes its znode's queue, so a hot znode would look like a slow server. |
| Every server applies one rule to the figures in the ticks. | Not built. Hysteresis needs memory, and a server that has just started has another memory than the rest. |
| The slow server stops answering greetings. | Not built. Servers of 0.6 would follow that, but they would also take it for dead when they share out expiries, and nobody could time the way to it. |
| **The slow server says so in its tick.** | Built. There is one judge for each server, and all read its verdict within a tick. |

A tick had six flags to spare, which 0.5 and 0.6 write as zero and mask out. One says *withdrawn*, and five hold the server's delay on a scale of 1.3. While any member's are zero, nobody heeds the flag, so a roll behaves as 0.6 does.

**One figure for every cause.** The delay is the round trip to the median of up to four peers, the lateness of the slowest serving loop's timer, and two of that loop's trips to the store. The last two were measured already.
Owner loops are left out, since their lateness is the znode's doing. Each part is the worst that three probes in a row have met in 6 s, or half of the third worst. A probe of over 100 ms counts twice, so one stall is never enough.

| Version | What happened, in virtual time unless it says otherwise |
|---|---|
| The third worst probe, at its full value | The model store makes one trip in fifty ten times as slow. That had a sound server withdraw, at 19 ms against 3. |
| A limit of twice the median, plus 10 ms | It worked on real processes. We lowered it to 1.5 times plus 8 ms, because of the figures from 33 machines. The two were not timed against each other. |
| A return after 8 s below a lower limit | Noise kept resetting the 8 s, and a healed server stayed out. Now only the upper limit resets it, and the lower one must hold at the moment of return. |
| The old owner hands batches back at their next conflict, and nothing else | On real processes the others' waits were over 2.2 s after a link had turned slow, and the longest was 1.9 s. Now origins also take their batches back as soon as they read the flag. |
| The slow server keeps its usual patience with peers | At 600 ms every peer seems silent to it. It becomes its own owner, loses every conflict, and hangs up on its clients. Now it adds its own delay to that patience. |

**A hot znode** makes its owner slow, and then the next. A server cannot tell that from a starved core without trying. So it withdraws, and if its own delay then halves while one more of the others turns as slow, it returns and bears that delay for two minutes.
`OutlierDetectorTest` has that for 2 to 15 servers. The real storm did not set it off.

## Figures

A machine of its own, with 32 cores, three store nodes and four servers. 96461daa and the change took three turns each, and the host stole at most 0.09 cores, but for 0.51 in the first run of the main job before the change.

    bin/measure signalbox 'fleet --rate 100000 --ramp-seconds 16 --warmup-seconds 2 --seconds 20 --keep' \
      'storm --plain 0 --warmup-seconds 6 --seconds 6 --keep' 'slow-server-link: queues --rate 20000 --warmup-seconds 4 --seconds 6 --keep'

| | Before | After |
|---|---|---|
| `queues`: the others' write p99 with no fault, ms | 9.9 / 10.1 / 9.6 | 9.9 / 9.6 / 9.5 |
| in the first 2 s of a link of 150 ms | 934 / 1,139 / 864 | 959 / 9.6 / 774 |
| **in the next 6 s** | **4,194 / 3,572 / 2,671** | **10.3 / 10.2 / 10.0** |
| in the 6 s after it is mended | 5,341 / 4,588 / 3,523 | 9.9 / 10.0 / 9.5 |
| The slow server's own clients meanwhile: writes a second, of 5,000 | 3,145 / 3,561 / 3,728 | 4,594 / 4,523 / 4,509 |
| and their p99 | 5,276 / 4,784 / 4,653 | 3,703 / 3,703 / 3,768 |
| `storm`: thousand sequential creates a second | 111 / 129 / 122 | 105 / 122 / 129 |
| The main job's write p99 | 43.5 / 28.0 / 24.8 | **230** / 21.4 / 23.4 |
| Its servers' µs for a write | 118 / 119 / 116 | 121 / 109 / 112 |

In the second run after the change, the server had withdrawn before its link was slowed.

Six shared cores, one store node and four servers of one loop, of which the slow one has no clients. `queues --rate 5000 --sessions 900 --nodes 10000 --fan-out 3 --seconds 8`, in turn with 8906c73a. No core was stolen, but others at times had the whole machine.

| The others' write p99 from 2 s on, and in brackets with no fault | Before | After |
|---|---|---|
| `slow-server-link` | 3,916 (23) / 926 (14) / 3,064 (3,932) | 12 (11) / 13 (17) / 31,588 (failed) |
| `slow-server-pauses`, 200 ms in every 700 | 157 (508) / 43 (12) / 103 (119) | 26 (23) / 12 (12) / **56 (22)** |
| `slow-server-core=24` | 3,457 (10) / 2,343 (13) / 385 (118) | 27 (21) / 26 (14) / 28 (26) |

In both third runs the cold cluster was overloaded before any fault, and in the last a build shared its cores.

## What stands in the way

- **The first second and a half.** It takes two slow probes, a tick that shows that the others are not slow too, and a tick to say so, all over the slow link. A link of 600 ms takes several seconds.
- **Of two servers,** neither can be blamed for a link that is slow only between them. And one that has just withdrawn must be quick for 6 s before the other may.
- **A starved server that is well when idle** is tried again after 38 s, and then less and less often. Each try costs the others that second and a half.
- **Only a slow owner loop,** on a server whose other threads are prompt, is not seen.

## Wrong guesses

- That a sound cluster would never see a withdrawal. In the main job's first minute, while the JVMs compile, there were three to five in each run.
- That the slow log would not notice. A batch that its old owner had committed, and whose replies were then read from the receipt, had its whole wait put down to the store's read. `BlameTest` found it.
